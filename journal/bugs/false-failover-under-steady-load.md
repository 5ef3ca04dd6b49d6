# Resizing under full load showed a false failover

**Open.** At `5c456df5`, `ebb-measure steady` ran once on a virtual machine with 32 cores that ran nothing else. It resizes between 90 and 54 members under 150,000 writes/s, with no fault.
It has no option for its length, so that build of the benchmark was edited to run for 326 s in place of 600.

| | This run | [The second release](../second-release-figures.md), in 600 s |
|---|---|---|
| Shrinks and growths | 25 | 94 |
| False failovers, where the target is none | **1** | 0 |
| Longest write stall, s | 3.0 | 0.45 |
| Write p99 in the worst window, s | 2.8 | |

The load's checks passed. The host was contended: the cores waited 1,386 s for it, and ran for 7,173.

**The cause isn't known,** and no logs were kept. The benchmark counts each time that `status` begins to show a shard short of a full replica. So it can't tell a member that the host really held up from one that was
[sidelined](../grey-failures.md) wrongly, or from [a miscount after a move](sound-shrink-reads-as-degraded.md). The next run should keep the leader's log.
