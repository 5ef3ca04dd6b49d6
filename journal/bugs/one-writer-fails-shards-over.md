# Shards once failed over under one client's largest writes

**Found by** the generator `writes_at_the_limits`, with `SEED=8107`: nearly full disks, six members and one client. It is open, and we couldn't repeat it.

**How it showed.** In one run on a crowded machine, 17 of 32 shards had under three full replicas in some sample of the map. That is about one member's share. We don't have that run's events.

**What six more runs showed.** They were debug builds, at a load average of 110 to 180 on 32 cores.
- No shard failed over. Two runs failed on another check: a read waited 0.54 and 0.93 s beside its replicas' waits for a processor.
- There is no shrink at this seed, though the generator's last line names one. The request was refused every time, since the data wouldn't fit. So copies and moves are unlikely to be the cause.
- The fullest disk kept 110 to 177 MiB free.

**Two guesses, neither tested.** A starved member may have been taken for dead or stalled. Or a compaction may have taken a disk under 64 MiB for a moment, at which
its member is failed over: below 96 MiB a member reports its free space without what its jobs have borrowed. The generator prints the events when this check fails, and they would tell the two apart.

**A gap in the generator.** Its shrink was refused in all 17 runs on full or nearly full disks that we looked at. Those two seeds don't test a copy beside this load.

**Test.** That seed.
