# Naming the cause of slow requests

**Problem.** A cluster whose writes took 11 s was green everywhere, and nothing named its disks. With 15 ms added to three
zones' links, p99 went from 22 to 96 ms, with no warning. `status` spoke only of data and of changes. The
[judge of health](health.md) does know of slow members, but only of those that stand out from the rest, since it decides on
failovers. Trouble that all members share is, to it, the normal state.

The figures here are from `regressions/operator/diagnose_names_each_fault.py`: 15 members under 3,000 requests/s, with a debug
build, on 32 cores that other work kept at a load of 110 to 230.

## Where the evidence comes from

| Option | Verdict |
| --- | --- |
| Add it to heartbeats, and let the coordinators' leader judge | Not built. Every idle member would pay four times a second, it needs a new format, and it is gone with the quorum |
| Read causes off the slow log's four parts | Not built. "Replication" is a disk, a link or a processor alike |
| A link's time as a follower's acknowledgement less its sync | Not built. Two noisy figures from two processes, and an idle or emptied member has neither |
| The kernel's round-trip times | Not built. Members on one machine use Unix sockets, and `ebb chaos slow` would be invisible |
| **Ask each member twice, 4 s apart, and measure each cause itself** | Chosen. Nothing runs while nobody asks |

The new figures are JSON in a second frame on the metrics channel. Release 0.5.0 reads only the first frame, so they need no
finalize. Only `top --by tag` waits for one, since an old gateway can't parse a list of inquiries that has an unknown one.

A member times its links with the ping that replication already had. It names boot 0, so the core ignores the echo, and the
judge of health sees none of it. A question sets off four pings on each link that is open, at most every 3 s. No link is dialled
for it. The quickest of the four counts, and then the quicker end's, since a ping also waits for two event loops.

Processors are judged by the event loop's own wait in the run queue, from `schedstat`. The machine's load average would blame
processors for a machine that is merely busy, and would miss a narrow affinity or a quota.

The request path gained one addition, for a lookup's cache hit. A sampled request, about one in a thousand under load, also
has its tag cut out.

The cost of looking, as a share of a core for each of 15 members. These are three alternating runs of 12 s, with a debug build, at a load of about 190:

| | Nobody looks | The page is open, and a scrape comes every 4 s |
| --- | --- | --- |
| Idle | 0.44, 0.42, 0.43% | 0.58, 0.57, 0.57% |
| 3,000 requests/s | 13.3, 14.3, 14.4% | 13.6, 14.6, 14.3% |

Gateways showed no difference. This was not measured with more members. A member's share grows with its links, and not with the cluster.

## The judgement

Each cause has a test of its own, on a measurement of that cause. So a slow cluster with sound parts gets "no cause found", and
no guess. Findings are then ranked by the delay that they add to a request. One that stops requests comes first, and a heavy drain
comes before the disks and links that it slows.

Whatever a member times includes its waits for a processor.
So four mean waits are taken off each such time before it is judged.

Slow links are blamed greedily: the zone with the greatest share of slow links is named, its links are removed, and so on, and then the same for
members. A threshold alone fails with three slow zones of five, where three quarters of a sound zone's links are slow too.

## What went wrong

The first version named four of the six faults first. Seconds until the first finding was right, with a limit of 30:

| | Slow disks | Slow zone | Hot tag | Frozen gateway | Full disk | Few processors |
| --- | --- | --- | --- | --- | --- | --- |
| First version | 4 | 8 | Ranked second | 14 | Ranked second | 4 |
| After the changes below | 4 | 8 | 17 | 9 | 12 | 4 |
| Another run | 8 | 8 | 4 | 9 | 12 | 8 |

- **Processors were named by the share of time spent waiting,** from 40%. On the crowded machine that was true of healthy members: they
  waited for 43 to 46% of the time, but only 0.4 to 0.5 ms at each turn. On one core it was 86%, and 3.8 ms. The wait at each turn is what a request
  feels, so it now decides. A slighter shortage is named only if clients are slow and nothing else is found.
- **The usual p99 was taken only from times with a like load,** so that a quiet hour wouldn't set the standard for the peak. A hot tag
  raised the load ninefold and p99 from 10 to 74 ms, found no like time, and passed as `ok`. Now all of the last hour counts, and nothing
  under 50 ms is slow.
- **A full disk wasn't flagged.** Ebb had moved its few megabytes away, so the member held 0 bytes of 0, which read as unknown. The host's own
  figure for the disk now counts too.
- **A verdict outlives its fault.** An emptied member stays sidelined until its next trial, which may be an hour away. Its old evidence was shown as
  present, and outranked live findings. It now says "or were when last tried", and comes last.

The usual p99 leaves out the times that were themselves slow. A plain median or quartile would have made a fault usual within minutes of a start.

## Its limits

- Only the six faults were caused on real processes. A drain, a saturated gateway, stalls, compactions and cold reads are tested on made-up measurements.
- A gateway times a request from its arrival. A frozen one reports nothing, so the latency of the rest looks good. Hence the flag for silence.
- A lossy link has quick pings among its slow ones. It is named only once the judge of health has sidelined a member for it.
- A link between a gateway and a member isn't timed, unless members on those hosts share shards.
- A cluster that has been slow since the orchestrator started has no usual p99, and is flagged only from 250 ms or its `maxP99`. Its cause is named all the same.

## The page

The page replaced its whole view each second, which lost scrolling, selection and focus. A library for that would have been the page's only
dependency, and the program embeds the page. So 20 lines patch the old tree into the new one, by keys. A text that is selected is left as it is, since its
figures change at each refresh. Rows keep the order of their names, so that none moves while it is read.

The page never waits for an examination. It gets the last one, and starts the next. Sixteen open pages would otherwise hold all of the
viewers' turns. The test drives Chromium over its DevTools pipe, which needs no package. `--dump-dom` had shown neither errors nor scrolling.
