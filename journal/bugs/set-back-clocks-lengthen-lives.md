# With clocks set back, losing two replicas lengthens lives (open)

**Found by** an independent test of expiry, by a model.

**How it shows.** All clocks go back ten minutes, and two of a shard's replicas then fail. Up to 62 of 300 keys of `EX 30` are still there 10 s after their time. None goes early.

**Cause.** With one recorded machine left, the time of day must confirm its uptime. It confirms nothing, so the shard goes on from its last record, which can be a minute old.

**Why it stays.** The new primary sees the same if that machine's uptime has jumped, and believing it would then end keys early. A record that kept the size of the doubted jump would tell the two apart.
That changes the log and the manifests, and hasn't been tried.

**Test.** The script of this name, which is expected to fail.
