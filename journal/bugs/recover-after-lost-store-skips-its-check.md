# After a lost store, `ebb recover` went on without coordinators that were only away

Found by an independent test of upgrade and recovery, by a model.

**How it showed.** With every coordinator's host off and the store lost, the command emptied 11 shards. The hosts came back, and their volumes were
destroyed within a second.

**Cause.** The check counted the absent among the last known coordinators, and an adopted cluster knows none, so it passed.

**Fix.** While a cluster is adopted and its members' numbers have gaps, or a coordinator's log names a member that the store never knew, the roster
counts as incomplete. The command is then refused without `--give-up unknown`. After that, any volume that turns up is set aside and not deleted.

**Cost.** A cluster that has ever lost a member needs `--give-up unknown` if its store and its quorum are lost together.

**Tests.** `after_a_lost_store_members_that_cannot_be_named_must_be_given_up_too` in `crates/cli/tests/recover.rs`.
