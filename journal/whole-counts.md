# `DBSIZE` counts every slot, or fails

A gateway added up what each primary had last told it, and left out those that had never answered. A member counts only the shards that it serves at that moment. So through a restart of every pod, 1,200 keys were counted as 0, then 796,
then 1,200, with no error (`dbsize_leaves_out_silent_shards`). A shard whose primary had moved could also count twice.

| Option | Verdict |
| --- | --- |
| Fail unless every primary answers | Rejected on paper: one that has just restarted answers 0 |
| Keep each shard's last count | Rejected on paper: it can be of any age, and a split outdates it |
| **Each answer names its slots, and the answers must cover every slot once** | Kept. Primaries of missing slots are asked again for 1.25 s, and then the reply is `UNCERTAIN not run` |

Counts are still spaced by 5 ms for each primary. A `DBSIZE` that comes within that gap, and can't wait for the next count, gets the last whole one. `INFO` shows the last whole count, and no keyspace before the first.
Members no longer count their keys at each check-in. An answer now has an entry for each shard, and a count looks 16,384 slots up twice, off the event loops. That wasn't timed.
