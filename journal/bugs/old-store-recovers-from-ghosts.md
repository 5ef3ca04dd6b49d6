# With an old store, `ebb recover` emptied a database whose hosts were only away

**Found by** an independent test of the operator, by a model.

**How it showed.** The store was backed up, and every member then moved to other hosts. The store was put back while those hosts were down, or only their agents
frozen. `ebb recover` went ahead with no `--give-up`, and all 639 keys were gone. The real volumes went to `volumes/set-aside`.

**Cause.** The emptied hosts made the destroyed members' folders again, so every member that the store knew answered. The store was suspected only on the
evidence of a label or a coordinator's log, and the empty folders had neither.

**Fix.** With no leader to name the members, the command needs `--give-up unknown` in two more cases.

- A host has not rejoined since the orchestrator restarted. The refusal and `status` name it. A host with a silent member is given up with that member, as before.
- No member that answers has a copy or a log. This covers hosts that the old store doesn't list. Any folder that did stay through the change has a label that shows the store to be old.

**Cost.** After a restart of the orchestrator, a dead host without members must be forgotten or given up before a lost quorum is restarted, and until then `status`
doesn't say that the recovery loses nothing. A cluster that has lost every disk needs `--give-up unknown`.

**What is left.** If the old store lists none of the new hosts, and every old member that answers kept its data without ever hearing of its successors, nothing shows that
the store is old. [One host that removed its volume](old-store-recovers-from-a-replaced-member.md) does. The folders that turn up later are set aside, not deleted.

**Test.** The script, `old_store_recovers_past_frozen_agents.py`, `old_store_recovers_past_unlisted_hosts.py`, the two tests `a_host_that_has_yet_to_rejoin_...`, and
`members_that_are_all_empty_do_not_show_that_the_store_knows_every_host`.
