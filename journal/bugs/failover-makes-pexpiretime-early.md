# After a failover on slow links, `PEXPIRETIME` is early (open)

**Found by** [a model's test of expiry](../trying-the-clients-fixes.md), which saw 55 ms and left no script.

**How it shows.** Members' links take 60 ms each way, and the members fail in turn. For a key that is written just after a failover, `PEXPIRETIME` is up to 122 ms before the time at which its `SET` was sent, plus its life. That happened in two runs of two.
With the same links and no failover it is 1 ms at most.

In a further run with five such failovers and four crashes of every member, no `PTTL` was too low. So [the one that was 11 ms low](export-passes-an-uncertain-write.md) is still untraced.

**Cause,** from the code, and not traced. Each failover loses up to a round trip of the shard's time. The offset to Unix time makes up only the part of that lag which no clock denies, and other machines' clocks are known only to within a round trip.

**The fix to try.** Add the rest of the lag to the replies of `EXPIRETIME` and `PEXPIRETIME`, as backups already note it. They must still give back exactly what `PEXPIREAT` was given, which is the hard part. It wasn't built.

**Test.** `failover_makes_pexpiretime_early`, which is expected to fail.
