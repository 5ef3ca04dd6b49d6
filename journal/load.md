# Load, `ebb plan` and autoscaling

## The problem

At 115,000 requests/s, with clients seconds behind, a dry run of a shrink to 16 members had no warning. The least size could be found only by provoking a refusal. Ebb had no figure for how
much more its members could do.

A wrong refusal is costly too. The main job takes 90 members to 54, so it is refused if members seem over 60% loaded.

## Processor time is not load

The first idea was the obvious one: a member at work for 18% of its time can do 5.5 times as much. We measured it on a release build, with uniform keys of 256 B, five writes to a read, and 16 processors:

| Members | Requests/s | Event loop at work | Highest rate, in proportion | By `exp(1 - 1/busy)` |
|---|---|---|---|---|
| 6 | 5,000 | 17% | 29,000 | 660,000 |
| 6 | 20,000 | 28% | 71,000 | 260,000 |
| 6 | 80,000 | 38% | 210,000 | 410,000 |
| 3 | 40,000 | 46% | 87,000 | 129,000 |
| 3 | 80,000 | 64% | 125,000 | 140,000 |

Three members served 137,000/s flat out, and six served 164,000/s, which was not their limit. A busier member handles more requests in each turn, so 16 times the requests took 2.2 times the time.
In proportion, a light load looks over five times too heavy.

The first curve had the time grow with the requests to a power that rises from 0.35 to 1. It fitted that table. Then `regressions/measures/load_prediction.py` gave each member one processor, and compared each dry run's figure with the
rate as a share of the highest that the smaller cluster really served. It overstated every case, by 30% to 50%. Letting the 0.35 go to zero gives `exp(1 - 1/busy)`, which has no constant, and fitted both sets. This is a new run with that curve,
at other rates, on an optimised debug build beside other programs' builds:

| Shrink | Requests/s | Predicted | Real | Error |
|---|---|---|---|---|
| 6 to 4 | 54,741 | 0.42 | 0.44 | -5% |
| 6 to 4 | 100,360 | 0.86 | 0.81 | +6% |
| 4 to 3 | 54,741 | 0.71 | 0.57 | +25% |
| 4 to 3 | 100,360 | 0.92 | 1.04 | -11% |

So the aim of 20% was met in three cases of four, in one run. The last shrink should just have been refused, and wasn't. Under about 25% of the time at work, the curve understates the load, which no refusal depends on.
It is a fit to one workload, and must be checked again whenever the members' batching changes.

## What else was decided

These were reasoned about, and the alternatives weren't built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who measures? | The agent, from `/proc`, in its JSON report | The members' own meter, which only the leader hears, in messages that would need a new format |
| Does waiting for a processor count? | No | On a crowded machine every member waits, and a shrink there loses no processor. Counting it would refuse the demo |
| When does a load count? | The least of three reviews in a row, lowered if the requests have since fallen | The latest: a restart, or loading data just before a shrink, would be refused |
| While it can't be measured? | The last figure stands | Forgetting it, as at first: for 12 s after any restart, every shrink passed |
| Where is the history? | In the store, one row for each cluster, rewritten every five minutes | A file: it wouldn't follow the lead to another controller |

Forty clusters on one host each see little of its load. So a host's time is turned into load as a whole, and each cluster is judged with its neighbours where their accepted changes will put them.

## Autoscaling

It asks through the same code as `ebb scale`, in the review's transaction, so it has no state to recover. Low use needs evidence: each hour records for how long the cluster was seen whole and reachable, and a gap in any of the last 24 holds the
shrink. A lost store is one such gap.

The least size goes by the last day's peak. By the peak of 35 days, a cluster would keep its size for five weeks after the season. The price is that a weekly peak meets a cluster that must first grow, so `ebb plan` names any
earlier peak that its size wouldn't carry, and `autoscale.min` is the answer.

A shrink after a whole day has run only on the model's clock. A refusal and a growth for load were [seen on real processes](planning-through-crashes.md#an-outage-isnt-low-use).
