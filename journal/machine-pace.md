# A pace for each machine, and moving late copies

Running streams no longer take turns. [byte-pace.md](byte-pace.md) says what limits them now, and why.

## The problem

Seven loops decided how fast a copy went. On 90 machines the main job spent 36% of its time on the last 1% of its bytes, and in
simulation one source at 40 MB/s made it three times as long.

| Loop | It was for | What covers it now |
| --- | --- | --- |
| One byte budget for the cluster, with one disk's speeds as bounds | Clients' latency | Each member's own pace, in streams |
| Slots, and the ageing of a source's copies | Not piling copies on a slow source | A source's measured limit |
| Hand-over to idle receivers, and the detector of slow receivers | Unequal receivers | Reassignment by expected finish |
| The hold after a slow mass restart | Other clusters that were still returning | Nothing. Its effect had never been measured |
| The override for an outrun copy | A cap below the write rate | The primary's call says so ([durable-copies.md](durable-copies.md)) |
| The board in `/dev/shm` | Clusters on one host | Each backs off on its own latency. One with no clients no longer yields to its neighbours |
| The governor's gap | The log's syncs on a crowded disk | The pace, which counts syncs too. Removed last: see below |

The others were removed together, so there are no on and off figures for each.

## What to control

| Option | Why not, or why |
| --- | --- |
| A rate for each member | It needs a floor in MB/s, which is one disk's speed. A floor relative to the recent peak sinks for ever if the latency has another cause |
| A duty cycle for each piece | Socket buffers go on filling while the thread sleeps, so it hardly slows a copy that the network limits |
| **A number of streams, with running ones taking turns** | No constant is a speed. It became possible once a copy lost nothing by waiting |

Only the last was built.

## In simulation

`ebb-drain-sim --writes 200`, 90 to 54, machines from 0.58 to 1.42 of 300 MB/s, a pause a minute, every pod deleted at half. Seconds for seeds 0 and 1, and the
share of the time that the last 1% took. "Before" already has durable copies. The newer simulation also makes streams between two machines share one limit.

| Case | Before | After |
| --- | --- | --- |
| 200 GB a member | 836, 780; 13% | 732, 709; 9 and 12% |
| One source at 40 MB/s | 2,152, 2,368 | 728, 719 |
| One receiver at 40 MB/s | 1,149, 3,517 | 747, 687 |
| Growing 54 to 90 | 1,152, 1,241 | 1,038, 873 |
| 2,048 shards | 684, 599; 9 and 6% | 636, 567; 6 and 4% |
| 9 GB a member | 39, 39; 12 and 17% | 37, 35; 12 and 14% |
| One source at 40 MB/s | 113, 82 | 37, 35 |
| One receiver at 40 MB/s | 54, 57 | 37, 35 |
| Growing 54 to 90 | 70, 70 | 44, 43 |

Bytes stayed within 1.013 of the least. A newcomer takes 200 GB where a survivor takes 133, so growth is now quicker for each byte into a receiver.

One setting at a time, at 9 GB, as the mean of four seeds. The base had six streams a receiver. Differences under about 2 s are noise.

| Setting | Sound | Slow source | Slow receiver | Growth |
| --- | --- | --- | --- | --- |
| Base | 40.0 | 40.2 | 41.2 | 45.6 |
| **Four streams** | 35.8 | 37.5 | 36.8 | 43.7 |
| Streams in proportion to the receiver's speed | 39.8 | 39.5 | 38.9 | 42.1 |
| Start the last two copies early | 41.3 | 40.8 | 41.3 | 47.9 |
| Move a begun copy for a gain of 1.2, not 1.5 | 38.9 | 41.3 | 40.6 | 47.0 |
| Expect a moved copy to be twice as quick as usual | 37.5 | 39.3 | 38.5 | 45.0 |
| A staying source costs as much as a leaver, not twice | 38.9 | 39.8 | 39.6 | 45.6 |
| It costs four times as much | 38.6 | 41.3 | 45.5 | 45.6 |

We had expected more streams, and starting the last copies early, to shorten the tail. Both lengthen it, we think because a copy that has begun is costly to move.

## Two wrong measures of "late"

The first version compared a copy with the present average copy and with its receiver's present rate. At the end of a drain the slow copy is both, so it
never looked late: one run ended with 12 s at 40 MB/s. Comparing with the best rates seen cured that, but then a pause or a restart made sound copies look late, and
the full-size job moved 1.02 to 1.026 times the least. A begun copy now moves only after it has been late for as long as its bytes would take to send again.

## On real machines

30 machines of 4 cores, 30 to 18 members of 9 GB, every pod deleted, one run each. The network is the limit there. The last row is from before the section above.

| | Time | The last 1% | Write p99 in mid-drain, from about 33 ms |
| --- | --- | --- | --- |
| b02935d | 49.9 s | 15% | 45 to 90 ms |
| Durable copies, with the old budget | 54.8 s | 15 s | 48 ms |
| The pace for each machine | 46.1 s | 14 s | 83 to 121 ms, and 290 in the first window |

In both of the later runs the last copy trickled at 20 to 22 MB/s, where one connection carries 50 or more. That is the governor's longest gap, 50 ms, between direct
writes of 1 MiB, shared by all of a member's copies once its syncs are 32 ms late. The simulation has no governor, so it never showed this. Copies no longer wait for it. We inferred
the cause from that figure, and had no run without it when this was written. With 1,024 shards, and the governor still on, the job took 42.2 s, 12% of it for the last 1%.

## What is left

[ending-a-drain.md](ending-a-drain.md) has what became of these.

- **Latency on those machines is worse than under the old budget.** We haven't found why. A member times a request only once it has read it, so queues
  in front of it are unseen. And the least pace, a stream and a half at full speed, may be too much there.
- **Orders for each copy** of 64 MiB rise from 10.1 at 40 members to 11.1 at 160, in the director's model. The larger cluster makes 1.03 changes of
  epoch for each copy against 0.94, and fewer of its records share an order. Where the same share of members leaves, it is flat: 13.6, 13.6, 13.6 and 13.4 for each shard at 100, 200, 400 and 800.
- **The tail is set by the grain.** A copy is one stream, and the last ones run alone at one connection's speed. It reaches 5% only with four times the shards.
- **The time left** is bytes over the present rate, so it leaves out that tail and any deletion to come. From a tenth of the way it foresaw 0.71 to 0.76 of the true time with 512 shards, and
  0.87 to 0.94 with 2,048. Adding the time of one copy at the usual speed should mend most of it.
