# A loaded cluster of 1,000 members showed no leader

**Open.** At `5c456df5`, `ebb-measure thousand` ran once, on the disk of a virtual machine with 32 cores that ran nothing else. It created 1,000 members, wrote 1 GB, and started 10,000 writes and 2,000 reads a second.
Then it exited 1 with "the coordinators have no leader", under 80 s from its start. The shrink never began, and no key was read back. [The second release](../second-release-figures.md#scale) passed this benchmark.

**What is known.** The message is the benchmark's own, for a status that names no leader among the members. The host was contended: the cores waited 175 s for it, and ran for 1,225.

**What isn't.** No logs were kept, so we can't tell a real election from a leader that answered `status` too late, or say how long it lasted.
A lighter benchmark of the same commit passed on a quiet host: `measures/control_plane.py` shrank 1,000 members on 100 hosts to 600 in 7.2 s, in memory and under 5,000 requests a second.

## Six more runs

0.6.0 and `f0169ab0` ran it alternately, on the disk of an idle machine with 32 cores. **All six ended, and read every key back.** So the failure didn't repeat, and nothing was fixed for it.
The cores waited 2 to 46 s for their host, against 175 s in the run that failed. That makes a starved leader the likeliest cause, but doesn't show it.

| | 0.6.0 | `f0169ab0` | Target |
|---|---|---|---|
| Shrink, with the drain capped, s | 102, 96, 93 | 104, 104, 98 | |
| Deletion until every shard takes writes, s | 13.2, 11.5, 9.8 | 11.0, 11.6, 9.2 | 15 |
| The last pod's start until then, s | 8.5, 8.8, 7.2 | 8.6, 9.3, 7.1 | 5, missed |
| Slowest `status`, s | 7.0, 3.3, 4.8 | 1.5, 2.5, 2.2 | 1, missed |
| Fullest survivor over its zone's mean | 1.26, 1.27, 1.22 | 1.30, 1.21, 1.40 | |
| Processor time, s | 4,077; 3,845; 3,792 | 3,980; 4,118; 3,904 | |

The later build was slower in each pair, by 2 to 8 s. We didn't trace that.
