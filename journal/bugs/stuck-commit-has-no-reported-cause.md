# A shard waited for coordinators that couldn't commit, and no cause was reported

**Found by** the simulator, with seed 43004174 at commit 52810b07.

**How it showed.** Two of five coordinators lost their disks, and one of them led the only shard. The disk of the coordinators' new leader then hung for 20 s. The
shard got no new epoch, and the leader reported no blockage.

**Cause.** Only two voters could sync, so no repair was possible, under any leader. But the third still confirmed the lead, so the leader answered as usual. It
looked for causes only in the shard, whose next step had been decided.

**Fix.** Once a command has waited 5 s to be applied, which is the limit for a hung disk, the leader reports that for every shard with work left. It names the voters
that wait for their disks. The check is unchanged.

**Cost.** None. Only the report changes.

**Test.** `a_repair_that_the_coordinators_cannot_commit_says_so`. It hasn't been shown on real processes.
