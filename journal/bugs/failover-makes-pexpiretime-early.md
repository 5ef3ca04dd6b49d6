# After a failover on slow links, `PEXPIRETIME` is early (open)

**Found by** [a model's test of expiry](../trying-the-clients-fixes.md), which saw 55 ms and left no script.

**How it showed.** Members' links take 60 ms each way, and the members fail in turn. For a key that is written just after a failover, `PEXPIRETIME` was up to 122 ms before the time at which its `SET` was sent, plus its life. That happened in two runs of two.
With the same links and no failover it was 1 ms at most.

In a further run with five such failovers and four crashes of every member, no `PTTL` was too low. So [the one that was 11 ms low](export-passes-an-uncertain-write.md) is still untraced.

**Cause.** Each failover loses up to a round trip of the shard's time. The offset to Unix time makes up only what every clock has surely reached, which is the lower bound of each reading. That is early by as long as the answer travelled.

The same offset reads `PXAT`, so a step too far ends keys early. No reading tells a slow answer and right clocks from a slow question and a fast primary.

| Option | Verdict |
|---|---|
| Add the rest of the lag only to replies | Rejected on paper. `PEXPIRETIME` would no longer give back what `PEXPIREAT` had just been given |
| Go by the primary's own clock wherever the readings leave room for it | Written, and dropped before it ran. On even links, a primary that is 60 ms fast would end `PXAT` keys that early |
| Go as far as the middle of each reading, and no further than the primary's own clock | [Built](../../experiments/attempts/middle-of-a-slow-reading.patch), and taken out again. It is exact on even links, whatever the primary's clock shows |

With the third option, at a load of about 300 on 32 cores, the script found 5 to 34 ms in 13 runs, against 80 to 115 ms in four of the old build. Six of the 13 were within its 20 ms.

**Why it was taken out.** After any failover it would end a `PXAT` key up to 250 ms early, if the primary's clock is fast and its questions are slower than their answers. A key that goes early is worse than
a deadline that is reported early. A shard's first deadline, and [a small step back](small-step-back-expires-keys-early.md), have a round trip of such doubt anyway, which the manual now says.

**Test.** `failover_makes_pexpiretime_early`, which is expected to fail.
