# A new primary's time ran ahead by a slow round trip

**Found by** a checker of clients' histories, run by a model. Unit tests then showed the last two effects below, which haven't been seen on real processes.

**How it showed.** Twice on a very busy machine, `PTTL` was too low just as a shard's primary changed, by at least 49 ms and 3 ms. Both reads took 0.4 s. No script repeats it, so the cause below fits those runs but isn't proved for them.

**Cause.** A primary knows another machine's uptime only to within a round trip. If the last clock record doesn't name its own machine, or its own count is outside those bounds, it took the upper bound. The shard's time is then ahead by as long as the questions took to arrive. That is safe for a new time to live, but not for a deadline that exists.

| With right clocks, and questions that take 400 ms | Result before the fix |
| --- | --- |
| `TTL` and `PTTL` | 400 ms too low |
| A stored key, after one change of primary | Its deadline is unchanged, and it doesn't go early, since two machines must show its time |
| A stored key, after two changes | It goes 400 ms early. Each new primary records its own machine as ahead, and then two agree. Both must be new to the record, and the second must take over before the first logs a quick reading |
| A backup | Deadlines are 399 ms early, if a quick reading comes while the time is ahead. The lead is taken for a step back of the time of day, and is logged in the offset |

From the code, but untested: that offset also moves `EXPIRETIME` and exports. And a `PXAT` or a restored key whose deadline lies within the lead counts as past, so the key goes at once. No command turns a remaining life back into a deadline, though a client that copies keys by `PTTL` does.

**Attempts.**

| Attempt | Result |
| --- | --- |
| A primary that isn't in the record takes the lower bound | All three tests of the bug pass. But if the answers were slow, and not the questions, `PTTL` is 380 ms above the life that the last primary has just set. One reading can't tell the two apart, so no point between its bounds is right for both |
| The time stays, but a new primary that guessed it pairs its first record with the lower bound (`lead.least` from `surely_counted`) | No stored key goes early, the backup is right, and the crate's other tests pass. `PTTL` is still 400 ms low, and the shard's time loses that round trip. We kept this for one release. Its cost is that keys can live that much longer |
| The lower bound of readings that were asked for after the last primary stopped | It makes requests wait for a round trip, and a second failover still took the time back by 100 ms |
| **The lower bound, and the time logged with each new deadline** | Kept. The time never goes below the last record, so `PTTL` stays within the life that was set, and nobody waits |

## The fix

A primary takes its own count, moved as little as it must be to lie within the bounds of what two machines have counted. With no count of its own it takes the lower bound. Its first record pairs the others with their upper bounds, so the time can't catch up later.

The first patch took the lower bound whenever the primary's own count was out of bounds, also above them. On paper that ends keys early with right clocks. A first pairing leaves the primary above the others. A slow answer then takes it down to the lower bound,
where it dates a key, and the next quick answer moves the time forward by that answer's delay. `no_remaining_life_is_above_what_was_set_or_below_what_is_left` runs all 4,096 orders of quick and slow ways, in six rounds across a failover, to guard against that.

**Cost.** A write that gives a deadline carries a clock record, unless its shard has logged one in that millisecond. The record used to be an entry of its own, and is now a row of the write's entry, so the number of entries doesn't grow. A write that only keeps a deadline, such as `INCR`, logs none.
The cost in throughput wasn't measured. A failover loses a whole round trip of the shard's time, so `PTTL` can rise by that much.

**Tests.** In `crates/replication/src/expiry/tests/slow_readings.rs`, the three named `slow_questions_*` failed before the fixes. The others run the same cases with quick questions, and check what a fix must keep.
