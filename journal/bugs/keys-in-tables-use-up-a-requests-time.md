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
| Also keep a request's keys in a hash table, and prepare no read that has its result already | Answered | Answered in 4.4 s |

The profile before the last step was flat, with comparisons in trees of keys and SipHash at its top.

**Cost.** A request on more than 4,096 keys, of which some aren't in memory, runs twice and is rehearsed once. A flush or compaction of its shard in between
makes it read again, within its second. An entry now has its effects in the request's order. No reader relied on the old one, which left the first key unsorted.

**Tests.** `an_offloaded_lookup_searches_no_table_even_if_that_is_cached`, and the script `cold_keys_use_up_a_plain_requests_time`.
