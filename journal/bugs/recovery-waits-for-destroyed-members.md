# After `ebb recover`, a restarted operator waited for members that had been destroyed

**Found by** an independent test of the operator, by a model.

**How it showed.** A cluster shrank, the operator restarted, and the quorum was restarted from a log from before the shrink. The data served, but for
`replaceAfter` the cluster was "waiting on the hosts of db-3, db-6, db-9 to report their volumes".

**Cause.** The operator learns from the ledger who was destroyed, and a new watch got only the records of members that still had a volume.

**Fix.** A new watch also gets each live cluster's `destroyed` records.

**Cost.** The first copy for a watch has one more record for each destroyed member, until that is archived.

Archived records [took a second fix](recovery-waits-for-archived-members.md).

**Test.** The script, and `a_new_watch_learns_which_members_were_destroyed`.
