# Open: an export had a later write without an earlier uncertain one

**Found by** an independent check of recorded histories, by a model.

**How it showed.** Once, with two disks stalled, an export held a client's later write but not its earlier `UNCERTAIN` one, which then took effect. In another run, one `PTTL` was at least 11 ms low after every process was killed.
Those four runs had 799,000 operations on 43638041, with no lost write or stale read.

**Cause.** Neither is traced. About 500,000 more reads under kills didn't repeat the second.

**Fix.** None has been tried.

**Tests.** None, since neither has been reproduced.
