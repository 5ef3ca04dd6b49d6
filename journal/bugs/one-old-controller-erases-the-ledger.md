# One old controller erased the ledger

**Found by** an independent test of the known bugs, by a model.

**How it showed.** A shrink's 15 records and its audit line were gone, though a sound controller booted 25 s late.

**Cause.** An old log and a lagging one began a lineage after 10 s, to which the best log gave way.

**Fix.** The group [waits for a person](../waiting-for-a-person.md).

## After `--recover-controllers`

A person who gave the late machine up still lost those records: 16 of 22 records and rows in the script. They were in that controller's set-aside log all along.

We had reasoned that they couldn't be merged. Both groups have numbered other records alike, and the operator acts on each member's newest one, so a late `verified` could follow a later
`cancelled`. A merge would need a second, inert ledger, and so a new format. The last step was wrong: the archive already is such a ledger, since only `ebb ledger` unpacks a page.

**Fix.** Each leader asks every ready controller once for the history in its set-aside logs. It stores the records that it lacks as one page that ends at index 0, and so stands for no live record. Rows of the audit
join their series, as far as those have room. The real 0.6.0 opened such a log, and showed every record.

| Question | Chosen | Only weighed |
|---|---|---|
| Who begins? | The leader asks, so a failover in between loses nothing | A push needs a note of what has been delivered. |
| Which entries? | Those that the log knows to be committed | An uncommitted `destroyed` may never have happened. The price is the last entry, if its commit wasn't written. |

**Cost.** One new call, which no earlier release is sent. Each new leader has the set-aside logs read again until a person removes them. If the new group has repeated a removal, the ledger shows both,
so a member can be `destroyed` twice. After a rollback, 0.6.0 lists the salvaged records first.

**Tests.** `recovered_controllers_lose_the_ledger`, `one_old_controller_erases_the_ledger` with and without `--forget`, and `salvaged_records_are_shown_once_and_in_order_and_decide_nothing`.
