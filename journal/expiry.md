# Expiry: a clock that can't lose data

## The problem

Of 19 common uses of a Redis store, one ran on Ebb, and 14 needed expiry. An expiry is a deletion that a clock orders, so a wrong clock would be a new way to lose every session and idempotency key at once.

## What the shard's time follows

Only the last of these was built whole. The simulator runs the first two by switching a guard off.

| Option | What breaks it |
| --- | --- |
| The primary's clock alone (`TwoClocksAgree` off) | One machine. In seed 0, a lock of 1.6 s went after 0.7 s |
| The middle one of the replicas' times of day (`ExpiryGoesByUptime` off) | One time server. In seed 4, a lock of 3.2 s went after 1.8 s |
| That, but no faster than monotonic time, and a person accepts a jump | The shard lags after each power cut until someone acts. If new deadlines are in the lagging time, catching up ends them early. If they are in the time of day, a lock of 30 s lasts as long as the outage did |
| **Uptime alone. It never catches up, and a logged offset translates Unix times** | An outage of all three machines lengthens the lives of the keys that exist then |

The last needs no command, because accepting a jump changes only the offset, and so no key's life. That also makes it safe to accept one after a day. Expiry needn't stop during a jump either: only the jump is held.

A process's own monotonic clock was the first idea. It loses the time of every restart, and each loss makes all later `EXAT`s late or moves every `EXPIRETIME`. A machine's uptime, with its kernel's boot id, outlasts
the deletion of every pod. In the audit's `clocks` and `splits` stories, none of 5,040 reads found a key late or early. Nor did 600 simulated runs.

Two histories can't be told apart: the machines were off for a year, or they restarted at once with a time server that is a year ahead. The shard assumes the second for the keys that it has, and the first for new Unix times.

Acknowledgements could have carried the followers' clocks. But a delayed one gives only a lower bound, a key that is dated too low goes early once the bound improves, and every write would pay.
A question each second, between members and not shards, gives both bounds. The primary uses its own exact clock while that lies within them.

But it carries each answer forward on its own uptime for up to 5 s, so a shorter jump of that seemed to be shared by all three, and keys went up to 5 s early. The simulator had only made jumps of 10 s or more.

| Option | Against |
| --- | --- |
| Drop the readings after a gap between ticks | One more threshold, and a shorter jump still passes |
| Followers take no record before its time has come | No cost in the usual case, but they would be replaced as stalled, by stand-ins that take it |
| Keep a key until the next round of readings confirms its end | A key of 100 ms would live for a second |
| **The request waits while the primary asks at once** | The shard stands for one round trip, when a request meets a key that ended since the last answer. After 200 ms the key counts as still there |

An independent test, by a model, found that one scan could hold its shard up for all of the 200 ms, again and again. After each answer it met a key that had ended meanwhile, and each request that arrived behind it ran it anew.
These are the median times of a read beside such scans, on a busy machine (`scan_of_expiring_keys_stalls_a_shard`):

| Packets are held for | 1 ms | 10 ms |
| --- | --- | --- |
| No key expires | 8 ms | 34 ms |
| At first | 83 ms | 210 ms |
| A request waits only for keys that ended before it arrived | 63 ms | 92 ms |
| **It also runs again only at a flush** | 11 ms | 36 ms |

Twice, about 1,100 keys of 20 to 1,500 ms went through 14 pauses, 24 kills, slow links and a shrink, before that change and after. None went early or came back, and the latest was 33 ms late.
The shards' times fell behind by 191 ms at most, mostly in failovers on the slow links.

So a record has two times: the one carried forward, which dates new keys and is safe to overstate, and the one that two machines have themselves shown, by which keys go.

That alone was not enough, since each record paired every machine's uptime with the shard's time anew, and so could credit a follower with the primary's jump. We saw two ways. The time never goes back, so after fresh readings it was paired
with uptimes that were 4 s behind it. And with one reading from before the jump and one from after, the first moved the time and the second was paired with it. Our first fix widened the recorded bounds. A test of all 64 orders of two followers'
answers then showed a third way: the jumped clock lay within those wide bounds, and was believed at the next record.

Now a follower keeps its pairing from record to record, and it is a single uptime. It gets a new one only from what two machines have surely counted, less the difference in their readings' ages. All peers are asked in one round, so that is mostly zero.

On real processes, 40,000 keys of 2 KiB with caches of 8 MiB went through a split from 16 to 64 shards, a drain from 8 to 5 members and a deletion of every pod. Of 276,000 reads, none found a key gone early or back again, and the
latest was 5 ms late. With the kernel's boot id replaced for the members of one, two, four and then five zones, as their pods were deleted, none of 306,000 did. Keys were late only from four zones on, by 1.3 s in all.

`ONCE` keeps [its own clock](once.md). A token's window must leave outages out and a key's life must count them, so one number can't do both. A token is a row of its own, and outlives its key.

## Where the record lives

The plan was a hidden row in the shard's first slot, as for `ONCE`. There a half that is split off can start again from 0. Here that would bring keys back. A second row at the next boundary would cover one split, but a split must be
safe in any state, and two can come with no entry between. A row can also be in a damaged block. So the record travels in entries, but is kept beside the tree: in the manifest, in a copy's offer, and in both halves of a fork.

## Giving room back

| Option | For a million keys in one second |
| --- | --- |
| The primary sweeps and logs deletions, as for tokens | About 17 s of processor time, by the tokens' figure, and all on event loops. Keys are in hash order, so it would also read the whole shard again and again |
| **Each replica's merges drop them, by the committed record** | One entry a second for each shard, and a merge at low priority |

Each table's manifest has eight quantiles of its deadlines, weighted by bytes. Expired bytes count toward a merge as deleted ones do, but writes don't pay for them as they do for garbage, or a mass expiry would slow them.

At first any memtable with many expired rows was flushed. That made an 8 KiB table of three keys, and `DBSIZE` counts a key twice if it is in both a table and memory. Now it takes 32 KiB.

## `WATCH`

| Option | Against |
| --- | --- |
| Compare values | Misses a change that was undone |
| The slot's last index | A neighbour's write aborts it |
| A version in each row | Every key pays, and an absent key has none |
| **A version in the primary's memory, dropped by a write** | A change of primary aborts it |

In the audit, 158 of 161 watches passed beside a neighbour's write, through its faults.

A hand-over made watches pass wrongly: ioredis followed the redirect of a command after `WATCH`, and sent `EXEC` to a gateway that knew of no watch. That was 9 transactions in four hand-overs (`hand_over_drops_a_watch`). A watching connection now
counts as being in a transaction, and none of 3,350 passed. The script's first version showed nothing, because its clients nearly always slept just before `EXEC`.

That left five faults, which `watch_stays_at_the_old_gateway` shows. In four hand-overs, 15 of 977 transactions passed wrongly before these changes, and none of 940 after.

| Fault | Change |
| --- | --- |
| A watch outlasted the 3 s. Its idle connection was closed, or its next read redirected | The connection stays open, and its next request gets an abort or an error |
| A busy client that had never ended a watch was refused for as long as it stayed busy | It is sealed once the 3 s are over |
| redis-rs ran a redirected `WATCH` on a connection that it dropped when its map had loaded. Redirecting it to the successor, with no detour, still let 3 pass | `READONLY`, after which it loads the map first |
| A `WATCH` just after a pilot ran at the old gateway, and its `EXEC` at the new | It is refused. A redirect could let a read overtake it |
| While redis-rs reconnected, it sent `WATCH` to its standby, and then went back | `READONLY`, if that is the connection's first request |

A connection's callers can't be told apart, so the error could go to another than the one that watches. [The successor now refuses the transaction](what-a-move-leaves-behind.md) instead.

## Commands

`INCRBYFLOAT` uses 80-bit floats in software, since with 64 bits and Valkey's format `0.1` would print as `0.10000000000000001`. The slowest input found takes 0.26 ms, so a request may have 1,024.
`SETRANGE` can make 8 MiB from 30 bytes, so its padding counts as part of the request.

An `MGET` across slots of 30 large values hung at first. The gateway counts a reply as unread until its next write to the socket, and a part that is kept for the join leads to no write.

Django's `set_many` is a `MULTI` across slots. Running its parts separately would be a wrong answer to any client that relies on `MULTI`, so it stays refused.
Django sends the same bytes as a program that uses redis-py's `pipeline()` to set two balances together, so only a commit across shards would be right.

## Results

Seven files of Valkey 9.1's own tests, by `regressions/measures/valkey_suite.py`. Before, 70 passed.

| string | incr | expire | keyspace | scan | multi | hash | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 63/101 | 29/31 | 53/63 | 10/46 | 6/21 | 20/40 | 8/84 | 189/386 |

Two fail because `DBSIZE` was one too high. It counts an expired key until a record of the clock has passed the end of that key's second, which took 1.2 s, and a flush by scanning doesn't find such a key.
Both passed in a run whose flushes waited for `DBSIZE` to reach 0. One fails on the limit for a key. The rest need a command, a field of `CLIENT INFO`, or a use inside `MULTI` that Ebb lacks.

The rest is from `regressions/measures/expiry.py`, with release builds and five members on a quiet machine of 32 cores.

Keys with no deadline, in microseconds of the servers' processor time for each request, in five alternating runs of this change alone:

| | Before | After |
| --- | --- | --- |
| `SET` | 29.5, 29.9, **30.7**, 32.0, 32.3 | 28.4, 29.3, **30.7**, 32.3, 33.7 |
| `GET` | 7.50, 7.61, **7.77**, 7.83, 8.60 | 7.39, 7.63, **8.06**, 8.10, 8.53 |

The target was 2% more at most. `GET` is 3.7% dearer by the median and 1% by the mean, and runs differ by 15%, so these neither show a cost nor prove the target. A count of instructions seemed to give 0.25%, and was wrong: `write_path` crashes
under Valgrind before its first write.

A million keys of 200 B expired in one second, beside 20,000 other requests a second. In two runs the writes' p99 over those 5 s was 6.9 and 7.5 ms, against 5.0 and 4.3 ms in the 5 s before. Shorter windows weren't looked at. The cluster's 680 MiB fell to 17 MiB
within 3 s. `GET` and `SET` are for comparison in these medians of one client, in milliseconds:

| | 100 B | 100 kB | 8 MB |
| --- | --- | --- | --- |
| `GET` | 0.32 | 0.64 | 23 |
| `MGET` across three slots | 0.51 | 0.78 | 21 |
| `TTL`, `TYPE`, `WATCH`, `GETRANGE` | 0.31 to 0.33 | 0.30 to 0.34 | 1.0 to 1.6 |
| `SET` | 0.70 | 2.4 | 54 |
| `SET EX`, `SETEX`, `SET KEEPTTL` | 0.66 to 0.77 | 1.2 to 1.4 | 45 to 55 |
| `EXPIRE`, `PERSIST`, `APPEND`, `SETRANGE` | 0.67 to 0.73 | 1.0 to 1.2 | 26 to 38 |
| `GETSET`, `GETEX` | 0.70 | 1.8 | 78, 102 |
| `UNLINK`, `DELIFEQ` | 0.71, 0.72 | 0.74, 0.88 | 2.5, 9.7 |
| `INCRBYFLOAT`, which refuses the larger two | 0.71 | 0.73 | 2.5 |
