# `ebb recover` said that it deleted unreadable keys, and didn't, while a former holder was up

**Found by** an independent test of damaged disks, by a model.

**How it showed.** A value was bad in the tables and spill files of all three replicas, and an earlier replica returned with an older tree. Each `ebb recover` exited 0, and the hole stayed.

**Cause.** The source described its whole log to the other holders, bad spill files included. The returned one thought that it could catch up, and so never gave its last word, and the salvage timed out.

**Fix.** The source describes only the part of its log that it can read, as it already did for the command's plan. It costs nothing.

**Test.** The script of this name. The simulator's disks have no spill files.
