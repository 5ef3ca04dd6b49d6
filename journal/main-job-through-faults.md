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

That kept a zone out, but didn't find it again once a deletion of every pod had made the cluster forget. In a drain the sound disks take 30 to 130 ms and the slow ones about 250, which is under four times.
And no wait counts unless it passes 20 times the median member's peak, less a second. In the run below that bar was at 0.6 to 1.7 s for long stretches.

| Option | Verdict |
| --- | --- |
| Keep the verdicts in the map | Cures the deletion, but not a zone that turns slow in a drain |
| Lower the bar for every member | Takes a drain's receivers for slow, as above |
| **Count a disk that takes twice the median, if most of its zone's do, and at least three** | Built. Load holds up some disks in every zone, so this needs no allowance for it. It adds no threshold |

One run with that, a release build on an idle machine:

| | Before both changes | After |
| --- | --- | --- |
| Writes a second | 100,000 to 130,000 for a minute | 150,000 over the run. Three windows of 5 s had 115,000 to 139,000, which the next made up |
| Write median in the worst 5 s | 14 s | 1.1 s, after the deletion |
| Leavers gone; converged | 36 s; 78 s | 54 s; 54 s |
| Found "quick again" | 14 times | 6 times |

No member of another zone was sidelined in any of the samples, taken every 3 s, and nobody was recalled. The zone's 10 survivors were out again within about 6 s of the restart. The leavers go later, probably because the load now gets its full share of the one disk,
and the slow zone is emptied beside them. The leader makes one more pass over the members at each review.

## A hung disk at full size

`FAULT=hung-disk` ran once at `21805669`, on an idle machine with 32 cores. The leavers' volumes went after 39 s, and the cluster converged after 53 s, with no person. None of 8,983,888 writes
and 1,797,752 reads failed, was uncertain or was wrong, and every write read back. The longest stall was 2.2 s. The write p99 was 2.0 to 2.2 s in three windows of 5 s, and 75 to 215 ms in the other nine.

## A zone that falls silent

Silence was put up with for 20 times the median member's longest sync, which is 1.6 to 2.7 s in the drain above. But load makes members late in every zone. So now a whole zone of at least three hosts gets only the usual 1.2 s,
if no other member has been silent lately. Waits for a core still stretch that. In the model, with syncs of 150 ms, such a zone is failed over within 1.5 s, where its members would each have had 3.

On real processes **we couldn't show the gain.** With 90 members, 180,000 requests a second and 1.5 GB, on an idle machine, the disks were too quick to stretch the old limit. Each row is one run, and the members came back after 12 s.

| Fault | Longest stall | Write p99 in each 5 s, ms |
|---|---|---|
| A zone's members freeze, before | 1.4 s | 128, 315, **1,335**, 97, 243, 172, 161 |
| The same, after | 1.5 s | 225, 145, **1,425**, 97, 397, 162, 30 |
| A zone's members crash | 1.5 s | 119, 115, **197**, 84, 823, 1,475, 187 |

So the crash itself cost little, and p99 was normal 5 s after each fault. **The crashed zone's return stalled writes for longer than the target of 1 s.** We haven't traced that.

## Every fault again

These ran at `46b8274c`, with 30 members, 400 MB and 12,000 requests a second, on a debug build at a load of 90 to 170. So the stalls say little. No answer was wrong, and every write read back.

| Fault | Longest stall, s |
|---|---|
| Every pod is deleted | 1.5 |
| That, and a slow zone | 1.8 |
| That, and a hung disk | 2.7 |
| A power cut | 9.4 |
| A survivor's death | 0.2 |
| A zone's crash | 0.5 |
| A silent zone | 1.5 |
| Twice the peak, and every pod deleted | 10.2 |

The power cut first failed the script, which expected every leaver's volume to go. A second run showed why: the dead member had left in place of a leaver of its zone, as it should. The script now allows for that one.
