# The pace stays full while clients fall behind

**Found by** the main job on [90 machines](../slow-machines-at-full-size.md), alternately with 0.6.0. Our own [changes to the pace](../pace-of-a-slow-machine.md) had caused it.

**How it showed.** With 9 GB a member, the median address's worst write p99 was 721 ms against 0.6.0's 180, and the worst address's 9.5 s against 3.7. The pace stayed at 96%, where 0.6.0's fell to 78%.

**Causes.** The leader's log and the machines' gauges show four. The members' own figures weren't logged in those runs.

| Run | The median address's p99 before, ms | The calm latency | So the pace tolerates | The pace in mid-drain, % | Just after the deletion, and 2, 4 and 6 s later |
|---|---|---|---|---|---|
| 0.6.0, 9 GB | 73 | 34 | 76 | 75 to 85 | 42, 53, 67, 80 |
| 0.6.0, 3 GB | 102 | 38 | 86 | 94 to 96 | 50, 75, 88, 90 |
| 0.6.0, 3 GB | 123 | 44 | 100 | 99 | 58, 91, 98, 99 |
| `8a41cc67`, 9 GB | 103 | 41 | 93 | 95 to 99 | 84, 96, 95, 94 |
| `f796b3ed`, 9 GB | 123 | 55 | 125 | 96 to 98 | 82, 96, 95, 95 |
| `8a41cc67`, 3 GB | 129 | 73 | 164 | 99 to 100 | 99, 100, 98, 97 |

1. **The calm latency grew.** Waits of up to 1 s were squared in full, so a hiccup at one member counted for the whole cluster. At the same p99 of 123 to 129 ms, it was 55 and 73 against 44.
2. **Members compared it with less than it measures.** They left out slow followers' shards and slow gateways.
3. **The pace was back a second after the restart.** An address whose pool of 1,000 is full works its backlog off only while its mean is under 100 ms, and no member sees that backlog. The 721 ms is the window just after the deletion's.
   Ten addresses of 18 were still over 300 ms in it, against seven with 0.6.0, and that moved the median.
4. **The slowest hosts had no pace.** Others led the shards of eight [starved members](../hosts-that-cannot-keep-up.md#a-starved-member) before the shrink. All eight were gateways' hosts, and among them were those of the five worst addresses.
   A member that leads nothing has only its syncs to go by. The throttle could have stood in, but gave its lower threshold only to members that were starved just then.

**What sets an address's latency.** We fitted the logarithm of its median write in 661 windows of seven runs, with one constant for each address in each run. Windows with a backlog were left out.

| Each | Multiplies the p50 by | The p99 |
|---|---|---|
| 100 MB/s into the average receiver | 1.36 | 1.29 |
| 100 MB/s into its own gateway's host | 1.07 | 1.05 |
| Tenth of that host's processors withheld | 1.91 | 1.39 |
| The shrink itself, with no copies | 1.08 | 1.04 |

So the whole cluster's rate matters, and a slow machine is a reason for all to slow down: replies leave in order, and every address waits for the slowest member. The second row is too low, since a host that slows also takes in less.

**Wrong guesses.** We had meant to give every gateway's host a lower rate. But those took the same 145 MB/s in both runs of 9 GB. And part of the difference was luck. In those runs, an address mostly fell behind if its median was 34 ms or more before the shrink.
0.6.0 began with three such, and the new build with six. 0.6.0's last run began with eight, kept a pace of 99%, and had four addresses over 1 s.

**Fix.** A member again judges the very sums that it reports, from which the leader takes the calm latency, and climbs by 5 points a heartbeat. Past 100 ms a square grows in proportion to the wait.
So a hiccup adds little to the calm latency, and long waits still raise the tail, where 0.6.0's fixed cap let them shrink it. The throttle keeps its lower threshold for as long as others lead a member's shards.

**Cost.** One slow machine lowers every pace again until it is throttled, which took 30 machines from 230 MB/s to 145. A restart costs about 1.3 s of the full rate. Each request updates two hash tables fewer.
[The other design](../../experiments/pace/README.md) is kept as a patch.

**Tests.** `hiccups_elsewhere_before_the_drain_do_not_excuse_three_times_the_latency`, `it_leaves_clients_seconds_to_work_off_a_restarts_backlog` and `a_shorter_wait_is_enough_for_as_long_as_others_lead_the_members_shards`.
