# The last check of 0.6.1

No check lost an acknowledged write. Several found wrong answers in hand-overs, which are [open](../docs/known-issues.md#a-client-can-get-a-wrong-answer).

The product's last change is in `dd9805da`. `ceae3f12` lacks two small fixes, to a conversion and the audit's rows, and to a follower's room. These were development builds.
**Our mistake was to run everything at once,** at load averages of 150 to 650 on 32 cores. So many scripts ran out of time, and their failures say little. [The main job](cost-of-the-fixes-of-0.6.1.md#the-last-comparison) had a machine to itself.

## A recorded history

A model that wrote none of the product listed 28 promises afresh from the manual, and wrote its own clients and checker. The cluster had 10 hosts and 3 controllers, each with its own network. Its clients were raw connections,
redis-py, ioredis 5 and 6, node-redis, valkey-glide and a local gateway. It resized, retired hosts, deleted every pod, killed, paused and cut off processes, and cut the power. The checker caught 25 of 25 planted faults.

| Build | Requests | Result |
|---|---|---|
| `f0169ab0` | 2,007,644 | Order broke 16 times, all for ioredis in hand-overs. 13 were [withheld redirects](bugs/withheld-redirects-reorder-ioredis.md), since fixed, and 3 [auto-pipelining](bugs/hand-over-reorders-auto-pipelining-ioredis.md) |
| `dd9805da` | 778,589 | None of the 28 broke, apart from the known bugs. Those were 43 doubled writes and 14 other wrong replies or orders, after a library had resent. This run had no auto-pipelining client, and that bug's own script still fails |

## The audit

These are first runs on `dd9805da`, with no check or story changed. [An earlier run](independent-check.md#the-audit-on-the-way-to-061), on `f0169ab0`, failed.

| Seed | Requests | Volumes destroyed | Of 60 checks |
|---|---|---|---|
| 9301 | 2,134,861 | 324 | **`progress` broke,** once: `bytesMoved` went back to 0 as the store was lost, which is a known bug |
| 9302 | 2,382,390 | 314 | All held |

## The upgrade

Another model's script upgraded the real 0.6.0 to `dd9805da` under load, rolled back, upgraded again and finalized. It had a local gateway, and a hold that began on 0.6.0. It passed with one controller and with three.
94,401 replies equalled Valkey's, 332,320 `INCR`s each ran once, and the longest stall was 2.8 s. The scripts that open earlier releases' homes, backups and exports passed.

## The scripts

Every script but the generators and the measures ran once on `ceae3f12`.

| Folders | Passed, or failed as marked | Failed | Passed though marked |
|---|---|---|---|
| `loss`, `wrong`, `security`, `earlier` | 559 | 14 | 0 |
| `outage`, `operator` | 557 | 22 | 5 |

Those that failed ran again on `dd9805da`, at a load of 150 to 300, but for `refused_pipeline_resumes`. That one hung, and we ended it after 38 minutes. A second run makes no first run a pass.

| What the failures were | Scripts |
|---|---|
| A wrong answer, in both runs | `spare_node_strands_an_unmoved_ioredis`, and `split_pipeline_takes_its_own_ticket`. That reordered a pipeline in 1 and 2 of 240 moves, and 0.6.0 in 2. Neither is traced |
| Seven values of `GETDEL` that nobody got, once | `full_gateway_loses_getdel_values`. It took 132 s, and a gateway cuts off a client that reads nothing for 40 s. We didn't confirm that cause |
| A wrong step of the control plane | `lost_store_lifts_config_gate` once. `lost_salvage_needs_a_second_recover` twice, and it passed a third time. Neither is traced |
| Too many wake-ups | [`sealed_gateway_never_rests`](bugs/sealed-gateway-rests-late.md) |
| Refusals or slow replies, in both runs | `waking_asyncio_scans_twice`, `backlog_of_a_stall_is_refused`, `bulk_loaders_are_refused`, `largest_mset_stalls_its_members`, `large_replies_are_cut_off_and_resent`, `slow_links_pass_for_an_overload`, `slow_loaders_fill_the_gateway` |
| The script damaged a table that was still being written | `block_bad_on_every_replica`, `sound_holders_cannot_catch_up_from_a_holed_copy` |
| The script or its read-back ran out of time | `power_cut_spoils_a_stamp`, `even_shrink_copies_across_zones`, `long_drain_outgrows_the_runbooks_size`, `lone_leaver_sends_everything`, `autoscaler_overlooks_a_gap_of_this_hour` |
| A proof read the data 1.86 times | `restart_repeats_the_read_back`, which failed its second run too |
| A client's error or a time limit, in the first run only | The other 14, none of which reported a wrong value |

Six ran a third time, at a load of 40 to 70. `even_shrink_copies_across_zones` and `lone_leaver_sends_everything` then read every key back, and `largest_mset_stalls_its_members` and `bulk_loaders_are_refused` passed too.
`restart_repeats_the_read_back` read the data 1.76 times, and `power_cut_spoils_a_stamp` ran out of time again. So load doesn't explain those two. They are open, and untraced.

## The simulator

These are first runs on `ceae3f12`.

| Kind | Fresh seeds | Broke a check |
|---|---|---|
| Plain, from 1820000000 | 100,000 | 1 |
| `--limits` and `--sizes` | 25,000 each | [3](bugs/three-seeds-of-limits-and-sizes.md) |

In seed 1820073636, a member refuses writes that add data since its disk is nearly full, beside a hung disk and a split. The check allows that only for a stand-in's long log. It isn't traced.

## What the testers found

| Pass | Three new testers | Testers of the fixes |
|---|---|---|
| 1, counted by their scripts | 24 | 30 |
| 2 | 7 | 13 |
| 3 | 11, of which 5 were caused by this release's fixes | 4, of which 3 were caused by those fixes |

So new testers still find bugs, and most are in hand-overs of clients or in our own fixes. We took out two fixes that did more harm than their bugs: [failing a cut-off gateway's watches](bugs/partition-lets-a-refused-exec-land-later.md),
and [the middle of a slow reading](bugs/failover-makes-pexpiretime-early.md).
