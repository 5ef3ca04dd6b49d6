# A chosen replica took rows from the rejected ones

[An earlier entry](retirement-chooses-among-differing-replicas.md) had this by reasoning, and a model's independent test of the core showed it. Three replicas differed, and the right one had a bad block under another key. A person replaced the other two. The disputed key then had a rejected replica's value, and the cluster was converged with no warning.

A mend took a whole page of 1 MiB from the other replica, from the hole on, in place of its own rows.

| Option | Verdict |
|---|---|
| A rejected replica gives no rows | The hole would need `ebb recover`, which takes the same page |
| Smaller pages | A bad block of a small run spans much of the shard, and the disputed key may lie in it, in another run |
| **Look each key of the page up, and take the other's row only if that fails** | Kept. A Bloom filter rules most keys out even within the block's range |

Keys that only this replica has are found by reading each run on, after the bad block. This applies to every mend, since a replica's own rows are never worse. It costs a lookup for each row of a page with a hole, on the mend's thread, which wasn't timed.

A key in the bad block itself can only come from a rejected replica. A key that no other replica has is missed if it lies between the bad block and the next key that they have.

`ebb recover` went on taking whole pages, since its salvage also rewrites the memtables, which the lookup left out. It now looks there first, so one rule serves both. That case was shown in the store's test, and not on real processes.

Tests: `chosen_replica_takes_rejected_rows`, `a_mend_takes_from_a_replica_that_differs_only_the_keys_that_it_cannot_read`, and its twin `a_salvage_takes_...`.
