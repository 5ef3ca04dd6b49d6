# A full btrfs stopped reads

**Found by** a review of what Ebb assumes about Linux, by a model.

**How it showed.** Another program filled the disk of three members. About 5 s after the next write, each member stopped and couldn't start again, so none of 250 keys could be read.

**Cause.** A Raft log relied on zeros that it had written ahead, and any error stopped its process. Btrfs copies on write, so even those need free space.

**Fix.** A coordinator's log waits for room, as a member's own does. So does a member's first frame after a start. Controllers' logs waited too at first,
but a controller already stands down until there is room, which is better.

**Cost.** A coordinator on a full disk now looks like one whose disk hangs. A sync that fails still stops the process, whatever the reason.

**Test.** The script of this name.
