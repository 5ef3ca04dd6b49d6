# A loaded cluster of 1,000 members showed no leader

**Open.** At `5c456df5`, `ebb-measure thousand` ran once, on the disk of a virtual machine with 32 cores that ran nothing else. It created 1,000 members, wrote 1 GB, and started 10,000 writes and 2,000 reads a second.
Then it exited 1 with "the coordinators have no leader", under 80 s from its start. The shrink never began, and no key was read back. [The second release](../second-release-figures.md#scale) passed this benchmark.

**What is known.** The message is the benchmark's own, for a status that names no leader among the members. The host was contended: the cores waited 175 s for it, and ran for 1,225.

**What isn't.** No logs were kept, so we can't tell a real election from a leader that answered `status` too late, or say how long it lasted. It was not run again.
A lighter benchmark of the same commit passed on a quiet host: `measures/control_plane.py` shrank 1,000 members on 100 hosts to 600 in 7.2 s, in memory and under 5,000 requests a second.
