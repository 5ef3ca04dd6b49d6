# After a failover on slow links, `PEXPIRETIME` was early (partly open)

**Found by** [a model's test of expiry](../trying-the-clients-fixes.md), which saw 55 ms and left no script.

**How it showed.** Members' links take 60 ms each way, and the members fail in turn. For a key that is written just after a failover, `PEXPIRETIME` was up to 122 ms before the time at which its `SET` was sent, plus its life. That happened in two runs of two.
With the same links and no failover it was 1 ms at most.

In a further run with five such failovers and four crashes of every member, no `PTTL` was too low. So [the one that was 11 ms low](export-passes-an-uncertain-write.md) is still untraced.

**Cause.** Each failover loses up to a round trip of the shard's time. The offset to Unix time made up only what every clock had surely reached, which is the lower bound of each reading. That is early by as long as the answer travelled.

The same offset reads `PXAT`, so a step too far ends keys early. No reading tells a slow answer and right clocks from a slow question and a fast primary.

| Option | Verdict |
|---|---|
| Add the rest of the lag only to replies | Rejected on paper. `PEXPIRETIME` would no longer give back what `PEXPIREAT` had just been given |
| Go by the primary's own clock wherever the readings leave room for it | Written, and dropped before it ran. On even links, a primary that is 60 ms fast would end `PXAT` keys that early |
| **Go as far as the middle of each reading, and no further than the primary's own clock** | Kept. It is exact on even links, whatever the primary's clock shows |

At a load of about 300 on 32 cores, the script now finds 5 to 34 ms in 13 runs, against 80 to 115 ms in four of the old build. Six of the 13 are within its 20 ms.
We take the rest for the crowded machine, which makes links uneven, but didn't trace it. So the script keeps its mark. Going by the quickest of the last few readings might remove that, and wasn't built.

**Cost.** A Unix time can be read early if the primary's clock is fast, and the questions to every other clock are slower than their answers. The error is the least of that clock's, half of that difference, and 250 ms. The next even reading takes it back.
A shard's first deadline, and [a small step back](small-step-back-expires-keys-early.md), already had a round trip of such doubt.

**What is left.** If answers are slower than questions, `PEXPIRETIME` is early by half of the difference. `a_life_is_no_shorter_in_unix_time_though_answers_are_slower_than_questions` is expected to fail.

**Tests.** `failover_makes_pexpiretime_early`, `a_life_that_begins_after_a_slow_failover_is_no_shorter_in_unix_time`, which failed before, and `a_fast_primary_makes_unix_times_early_only_if_questions_are_slower_than_answers`.
