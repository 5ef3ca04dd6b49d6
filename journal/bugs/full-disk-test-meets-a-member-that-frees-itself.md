# The test of a full disk waited for a stall that didn't come

**Found by** CI, where `with_nowhere_else_to_go_a_full_disk_holds_writes_until_there_is_room` gave up waiting for a member to log that its disk is full.

**How it showed.** The member's log had only "the log's mirror can't be written". On a crowded machine, with a load average of 80 to 240 on 32 cores, 6 of 13 runs failed in that way.

**Cause.** The test filled a disk once, waited for the status to say so, and deleted 3.2 MB of long keys, to use up the room that the log sets aside.
That always worked in 0.6.0. With the [floor of free space](../floor-of-free-space.md), a member that is out of room removes its mirrors, flushes into their place, and retires its segments.
If it had done that before the deletion came, the deletion fitted, and nothing had to wait. We listed the volume in three runs that hung. They had no mirrors left, and were down to 12 to 21 MB from about 25.
So the product was right, and the test raced it. The warning about the mirror had nothing to do with it.

**Fix.** The test's filler now takes each block that the member frees, until a deletion is held. A deletion may still fit in a segment that is being written over, so the test has five of them.
It demands more than before: the deletion must go unacknowledged, and the log must say that *writes* wait, where a failed flush's message used to do. The restart, the read and the checked loads are unchanged.

**Not chosen.** Filling the disk a second time. The member frees the segment of each deletion after the fill, so the next may fit every time.

**Cost.** None to the product.
