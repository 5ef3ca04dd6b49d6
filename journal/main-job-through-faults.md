# The main job through faults, at its real size

The four scripts of a shrink through a fault had only run with 15 members and a few thousand requests a second. `regressions/measures/main_job_through_faults.py` has the demo's size: 90 members to 54, 8 GB of values,
150,000 writes and 30,000 reads a second, and no cap on the drain. Each figure is from one run of `bceb8c693`, a release build, on an otherwise idle machine with 32 cores. Every answer was checked, and every write read back.

| Fault | Leavers gone | Converged | Writes |
|---|---|---|---|
| A power cut at half the bytes, fatal to the leader of three coordinators | 50 s | 82 s, with `replaceAfter` at 30 s | None for 27.7 s, of which 10 are the wait for the third log and 15 for the third replicas. 62,820 were of unknown fate, since their gateways died |
| 767,000 requests a second, twice the peak, and every pod deleted | 57 s | 57 s | 230,000 to 340,000 a second meanwhile, against a peak of 320,000 |
| One zone's syncs take 100 ms more, and every pod is deleted | 36 s | 78 s | **100,000 to 130,000 a second for a minute,** so the median was up to 14 s behind its schedule |
| A hung disk | [Run later](#a-hung-disk-at-full-size) | | With 90 members, 300 MB and 10,000 requests a second on a busy machine, the leavers went after 22 s, and the longest stall was 2.5 s |

The overload came over a few deep pipelines, which are slowed down and not refused. So that run says nothing about refusals.

## The slow zone

The small run had been back to normal within 3 s. At this size the leaders sidelined a member of that zone 36 times, and 14 times found one "quick again", though none was. Under load the sound disks took 22 to 31 ms, and the slow ones 137 to 194.
That is just at four times, where a wait stands out. A member was let back when its waits merely ceased to stand out, and replies leave a connection in order, so a few slow shards held up every client.

Now a sidelined disk stays out while its syncs take over twice the median member's, plus the usual 20 ms. Lowering the bar for sidelining too was rejected: it is what keeps a drain's receivers from being taken for slow.
`a_slow_zone_stays_out_when_load_slows_the_other_disks_too` stages this. Our first version went by the wait that a request would have had, which counts a heartbeat's two long syncs for less, and failed that test. It now goes by their mean.

**The run hasn't been repeated since,** and two likely causes remain. A deletion of every pod makes the cluster forget whom it had sidelined. And each recall for a proof slows writes for 5 s.

## A hung disk at full size

`FAULT=hung-disk` ran once at `21805669`, on an idle machine with 32 cores. The leavers' volumes went after 39 s, and the cluster converged after 53 s, with no person. None of 8,983,888 writes
and 1,797,752 reads failed, was uncertain or was wrong, and every write read back. The longest stall was 2.2 s. The write p99 was 2.0 to 2.2 s in three windows of 5 s, and 75 to 215 ms in the other nine.
