# Keys in tables used up a request's time

**Found by** a model's independent test of [a request's budget](../request-budget.md). No release had it.

**How it showed.** `MGET`, `DEL` and a transaction of `EXPIRE`s were refused at 50,000 keys of 200 bytes that were in tables. The
manual said 100,000, and 0.6.0 answered 90,000 in up to 3 s.

**Cause.** A block that the kernel has is read, checked and unpacked on the member's thread. In a trace of a debug build on a
crowded machine, one run got through 20,000 to 38,000 such keys in its 300 ms.

**Fix.** A run searches tables itself for 4,096 keys, and leaves the rest to the store's threads, even if their blocks are cached. Its last run
then only collects their results. A copy that comes back from its gateway waits for its unfinished reads, and spends no run on finding them again.

These are requests on 70,000 cold keys, in a debug build with a load average of about 140 on 32 cores.

| Step | `MGET` and `DEL` | The transaction of `EXPIRE`s |
|---|---|---|
| Let a plain request go on past cold keys, in the wrong guess that reruns used up its second | Refused | Refused |
| Leave the lookups to other threads | Answered in 2.7 and 3.1 s | Refused in 6 of 7 tries |
| Also keep a request's keys in a hash table, and prepare no read that has its result already | Answered in 3 to 12 s | Answered in 4.4 and 23 s |

The profile before the last step was flat, with comparisons in trees of keys and SipHash at its top.

**Cost.** A request on more than 4,096 keys, of which some aren't in memory, runs twice and is rehearsed once. A flush or compaction of its shard in between
makes it read again, within its second. An entry now has its effects in the request's order. No reader relied on the old one, which left the first key unsorted.

Ordinary requests cost the same, within the noise. These are the three members' microseconds of processor time for each request of a pipeline, in debug builds at a load average of about 150.
The later build also has the other fixes of members' memory and reads.

| Request | Three runs in turn, before | After | Two runs side by side, before | After |
|---|---|---|---|---|
| `GET` | 10.3 to 14.5 | 8.2 to 12.3 | 9.9, 7.7 | 9.8, 8.5 |
| `SET` | 17.0 to 19.0 | 14.0 to 23.5 | 14.7, 16.1 | 13.3, 17.7 |
| `INCR` | 14.5 to 23.3 | 14.4 to 20.6 | 13.2, 14.2 | 12.4, 14.1 |
| `MSET` of 10 keys | 40 to 55 | 43 to 56 | 39, 48 | 35, 41 |
| `SET` of 100 KB | 783 to 837 | 948 to 1,029 | 715, 812 | 716, 725 |

The large `SET` cost a fifth more in each run in turn, but not side by side.

**Tests.** `an_offloaded_lookup_searches_no_table_even_if_that_is_cached`, and the script `cold_keys_use_up_a_plain_requests_time`.
