# The independent check

The simulator and the fault tests were written with the code, and could share its misreadings. So [`audit/`](../audit/README.md)
was written from the design, the interface and the docs alone, in Python, with its own client and checks. The crates
were read only after its first run.

## The latest result

[The last check of 0.6.1](the-last-check-of-0.6.1.md) has the newest runs.

A model that wrote none of the product listed what the manual promises, and wrote [a play](../regressions/generators/promises.py) that checks a recorded history against that list.
The sections from [Choices](#choices) on are about the audit, which covers the older promises in more depth.

```sh
cargo build && scripts/build-release 200e88c9
SEED=51 TIMEOUT=1800 EBB_BIN=$PWD/target/debug/ebb regressions/run generators/promises.py    # the verdicts are in its log
```

A cluster on 10 hosts goes back and forth between 5 and 10 members, through 29 scenes in a seeded order. Its 78 clients use every host's gateway, the endpoint and two local gateways, with TLS and without.
Its home is an ext4 image, so a power cut drops what wasn't synced, which no kill does. Most writes append a unique item to a key. The last value then shows their order, and the judge needs no search.

### The audit on the way to 0.6.1

These are first runs on a release build of 8a41cc67, three stories at a time, at load averages of 130 to 260 on 32 cores. No check or story was changed. **Neither passed.** Neither lost a write, gave a wrong answer, or refused a transaction for a watch that nobody had lost.

| Seed | Requests | Volumes destroyed | Result |
|---|---|---|---|
| 7915 | 2,564,630 | 287 | 58 of 60 held. `only-a-delay` broke for 21 of 9,855 refusals, and `paused-copies` in 1 case of 4 |
| 31366 | | | We stopped it for lack of time, with about two thirds of its stories judged, and not `main`. `only-a-delay` broke for 8 refusals |

| Seed, story | What the record showed | Outcome |
|---|---|---|
| 7915, `hand-overs` | 6 reads met [a fence that outlasted its time](bugs/fence-on-a-read-outlasts-its-time.md) | Fixed |
| 7915, `resume` | [A paused move crept](bugs/paused-move-creeps-at-a-restart.md) as every pod was deleted | Open |
| 7915, `main` | A gateway was frozen for 6 s, and closed a redis-py's connection. Its next 15 equal `INCR`s got `UNCERTAIN`, within 0.1 s | [The manual](../docs/client-details.md#when-redis-py-or-go-redis-gives-up-a-connection) has this refusal, but the audit knows no such cause |
| 31366, `hand-overs` | A read timed out at the old gateway in a hand-over. Equal reads were refused at the next for 3.2 s | By all signs it was redirected, and raised a fence. The audit looks for the `MOVED`, which its client never read |
| 7915, only `hand-overs`, after the fix | 3 of 893 refusals. Two came 3.1 s after the first refusal, but the audit counted from an equal call on a connection that was already closed. One came 4.07 s after it, where two equal calls had been redirected, and each raises the fence anew | The audit miscounts |

So `only-a-delay` can break until it knows the last three causes. Each would excuse more than it does today, so we left it as it is.

Seed 8101 ran on a development build of f0169ab0, at a load of 200 to 300, with no check changed. **It failed too,** though `only-a-delay` held for all 10,737 refusals, and its 1,966,217 requests showed no loss or wrong answer.

| Story | What broke | What the record showed |
|---|---|---|
| `hand-overs` | `stays-open` and `proxy-serves`, for two calls | The audit's client sent its first call 1.4 s after it had connected to a sealed gateway. That closes a connection after 1 s unused, and the audit allows it only after 2 s. The manual gives no time |
| `main` | `converges` and `exit-codes`. The story ended there, and left three checks untested | The audit's kills of one member began [the test of the config](../docs/spec.md), as the manual says. The story knows that case only if one of its samples shows two restarts and the signal, and none did |

### The last check of 0.6.0

Another model that wrote none of the product listed [this release's promises](#the-promises-that-060-added), and took the play from 44 checks to 72. These are all its whole runs, on debug builds, at load averages
of 50 to 440 on 32 cores. **None lost a write or gave a wrong answer.** Two small fixes of the orchestrator came between 4ab60a8b and 8271b5b3.

| Build | Seed | Requests | Random faults | Removals | Result |
|---|---|---|---|---|---|
| 72305d66 | 41, with the older play | 300,473 | 24 | 33 | All 44 held |
| 72305d66 | 45 | 1,035,856 | 50 | 58 | 69 held. The scene `headroom` had a bug, which also broke `stages`, and 0.4.0 wasn't built yet |
| 72305d66 | 48 | 2,141,971 | 51 | 63 | 71 held. `gateway-tokens` broke, by [a race in its scene](#where-the-new-scenes-were-wrong) |
| 4ab60a8b | 51 | 1,386,551 | 47 | 67 | All 72 held, and each noticed its planted fault |
| 4ab60a8b | 52, with `CUTS=1` | 1,186,386 | 48 | 51 | All 72 held, but the run failed, since the last step of `host_pool` was refused |
| 4ab60a8b | 53 | 1,582,185 | 49 | 60 | All 72 held |
| 4ab60a8b | 54 | 1,481,882 | 43 | 54 | All 72 held |
| 8271b5b3 | 55 | 1,165,243 | 44 | 58 | All 72 held |

A run took 14 to 27 minutes. In seeds 51 to 53, `local-saved` judged 360,000 to 800,000 cases at local gateways, and the scripts and the collections had over 290,000 each.

**The audit didn't pass.** Each of its failures was a refusal or a flaw of the audit, and none was a loss or a wrong answer.

| Build | Seed | Requests | Volumes destroyed | Of 60 checks |
|---|---|---|---|---|
| 72305d66 | 6401 | 2,606,479 | 272 | 55 held. The other five [had gone stale](#where-the-audit-was-stale), and held on the same records once mended |
| 4ab60a8b | 6411 | 3,336,517 | 277 | 56 held. `proxy-serves` broke for 5 requests, and `only-a-delay` for one of those. A refusal for headroom broke `exit-codes`, and left `oom` untested |
| 4ab60a8b | 6412 | 3,552,671 | 273 | 57 held. `proxy-serves` broke for 3 requests, and `exit-codes` and `oom` fared as above |
| 4ab60a8b | 6411 and 6412, only `main`, with headroom waived | 844,586 and 773,464 | 45 and 37 | `exit-codes` and `oom` held in both. `proxy-serves` broke for 2 requests of 6412 |
| 8271b5b3 | 6414, only seven stories: those about the store, creation, controllers, rollouts and balance | 309,058 | 37 | All 34 that they reach held |

**A transaction on an old connection can be refused for a lost watch.** That is all ten of those requests. The manual lets that happen only to a connection's first transaction, but a connection asks again whenever the
set of gateways has changed. Two came while three gateways were frozen in a growth, and [a script](../regressions/outage/growth_makes_old_connections_ask_again.py) shows that case.
The other eight came just after one machine or one zone was lost, some seconds after a resize. We didn't trace those, and ten tries without watchers didn't repeat them. The audit excuses none of them, so it will often fail until that is fixed.

#### The scenarios and the simulator

These ran side by side, on debug builds and at load averages of 80 to 220. Each script that failed was then run again, mostly with a release build of 8271b5b3 and at a load of about 50. That tells starvation from a fault, and doesn't make the first run a pass.

| What | On | First run |
|---|---|---|
| `loss`, `wrong`, `security` and `earlier` | 4ab60a8b | 500 passed, and 6 failed |
| `outage` and `operator` | 8271b5b3 | 419 passed, and 8 failed. Of 32 that are expected to fail, 5 passed |
| `generators`, apart from `promises` | 8271b5b3 | 5 passed, and 3 failed |

| Failed | How | The second run |
|---|---|---|
| `stalled_link_doubles_a_pipelines_head` | **A library's resend ran twice,** [before the first connection's end had come](missed-replies.md#what-is-left) | One of six failed, at the same load |
| `refused_pipeline_resumes` | **The end of a refused pipeline ran,** [probably after its sender paused](bugs/refused-pipeline-resumes.md) | Passed |
| `idle_clients` | [An idle ioredis hangs](bugs/seal-leaves-an-idle-ioredis-connected.md), which it didn't with 0.5.0 | Failed, and is now expected to |
| `member_port_blocked_keeps_its_shards`, `moving_primaries_stop_cuts` | A late warning, and a slow shrink | Failed, and are now expected to |
| `refused_writes_are_not_healthy` | It compared a row that has gained rates and latencies | Passed once it compared only the states, which a second model accepted |
| `recover_outruns_a_former_replica`, `sound_holders_cannot_catch_up_from_a_holed_copy` | Their setups wanted a compaction that hadn't come, and a table that wasn't whole | Passed |
| `hand_over_between_releases`, `split_pipeline_takes_its_own_ticket`, `upgrades`, `secured_fleet`, `largest_mset_stalls_its_members`, `long_drain_outgrows_the_runbooks_size`, `orchestrator_log_never_rotates` | Refusals, stalls or time limits | Passed |
| `even_shrink_copies_across_zones`, `lone_leaver_sends_everything` | Not every key was read back in the time allowed | Passed |

`generators/hand_overs` with `LOCAL=1` and seed 43 passed then too, with 130 moves and 60 rounds at a local gateway.

| The simulator | On | Result |
|---|---|---|
| 200 seeds of each of its 15 special kinds, from 1799570000 | 4ab60a8b | One [lost a request](bugs/new-namesake-passes-for-unsaved.md), which 8aee201a fixed. In one, [`status` was wrong](bugs/former-coordinator-counts-as-leaderless.md) |
| 30,000 seeds from 1799570000 | 4ab60a8b | One met [a wrong check](bugs/three-doubtful-checks-in-the-simulator.md) |
| 70,000 seeds from 1799700000 | 8271b5b3 | The first 60,000 held. Then one [didn't converge](bugs/rests-come-and-go-for-ever.md), and 1799769424 met that wrong check. It holds with the mended one |

#### Earlier releases

The tests are under `crates/cli/tests`. The homes are in `upgrade/main.rs`, and the rest in `the_backups_and_exports_of_earlier_releases_load_whole` of `backups.rs`. They leave no gap.

| Release | Home, with a sound, a lost and an old store | Backup | Export | By hand, on 4ab60a8b |
|---|---|---|---|---|
| b02935d | `second_release` | It had none | It had none | Not tried, for want of its program |
| 02cd9fd | `third_release` | It had none | It had none | The home opened whole |
| 735e710f | `fourth_release` | It had none | It had none | The home opened whole |
| 200e88c9 | `release_0_4_0`, `rolled_back_to_0_4_0` | Tested | Tested | All three opened whole |
| 7852ecfe | `founded_by_0_5_0`, `unfinalized_0_5_0`, `finalized_0_5_0` | Tested, finalized and not | The same | All three opened whole |

By hand, the real program ran 10 members under load, and was killed in mid-shrink. The data had values of 1 MiB, an empty one, a binary one and a long key.

#### Trying the last changes

| What | On | Result |
|---|---|---|
| The real 0.5.0, with three controllers, a backup and 2,048 shards, was upgraded, rolled back, upgraded again and finalized. It was resized under each release, and every pod was deleted three times | 4ab60a8b, seeds 1 and 2, and 8271b5b3, seed 3 | The play's checks of data found nothing in over 200,000 requests each. No connection closed, and a restore had every key. Seed 1 looked for `log-room` in the wrong folder, and so exited 1 |
| 0.5.0 met the new file `log-room` | The same | It served, restarted, shrank and compared with that file in every volume |
| 816 scripts, shifted across the pieces in which the compiler now reads them | 4ab60a8b | All answered as Valkey's do, but for the words in which bytecode is refused |
| Up to 20,000 ordinary arguments of a script | 4ab60a8b | UUIDs, keys and short JSON ran. 5,000 records of 1 KB that differ only in a number were refused, with no effect, as the manual warns |
| `ebb compare` just after `ebb replace`: in a calm, in a pause, and with the member dead and every pod deleted | 4ab60a8b | Each ended in 9 s |
| `generators/hand_overs` with `LOCAL=1` | 4ab60a8b, seed 6413 | None of 117 moves, nor of 54 rounds at a local gateway, doubled or reordered a write. **It failed on time** at a load of 190: [scans took over 20 s](fences.md#why-workers-took-over-20-s). Of the local clients, only valkey-glide had failed writes |

#### The promises that 0.6.0 added

| Promise | The play's checks | Left to tests elsewhere |
|---|---|---|
| A script is saved, atomic and linearizable, and runs once: by source or hash, in `MULTI`, under `WATCH` and under `ONCE` | `scripts-saved`, `scripts-linearizable`, `scripts-once`, `bundles` | Replies and libraries: `stock_applications_run_unchanged` |
| A script that raises an error keeps its writes. One that meets a limit, or writes under `EVAL_RO`, has no effect | `raised-errors`, `refused-requests` | The other limits |
| A collection has a string's guarantees, also in backups and exports | `collections-saved`, `collections-linearizable`, `collections-once`, `bundles`, `pops`, `restore`, `export`, `import` | Most commands, and `RENAME` and `COPY`: `collections.rs` |
| A request that would make one too large has no effect | `refused-requests` | A full cluster |
| A field never expires early, and never returns | `field-deadlines` | |
| A local gateway keeps the promises about data | `local-saved`, `local-linearizable`, `local-once`, and every older check | Stock clients: `generators/hand_overs` |
| No fault of the cluster, and no `SIGUSR2`, closes its connections or redirects them | `local-stays-open`, `errors` | A cut link to one member |
| It answers before it stops, exits 0, and starts without the orchestrator | `local-stops`, `local-gateway` | |
| Its token opens only its users, and never one who was removed | `gateway-tokens` | Forged requests: `local_gateway/trust.rs` |
| Members end a token that is revoked or has expired, though its gateway can't hear of that | `token-ends` | After a reboot |
| A hold keeps the leavers through faults and a power cut, and a cancel keeps them for good | `hold` | That the proof reads again afterwards |
| No drain ends before its window, and repairs don't wait for that | `window` | `--max-p99`: the operator's `stories/limits.rs` |
| An undo brings back the spec and the hosts, can be undone, and is refused during a change | `undo` | Rollouts: `stories/undo.rs` |
| A cluster runs only on the hosts that it selects | `host-pools` | |
| A shrink without headroom is refused, and the size that Ebb offers can rebuild its worst zone | `headroom` | Shared disks: `stories/headroom.rs`. Load and autoscaling: `stories/load.rs`, `stories/autoscale.rs` |
| A restore brings the spec and the newest users, and no ended password | `whole-restore` | |
| A plain `ebb up` leaves an old home alone. A conversion can be interrupted, keeps every write, and finishes the shrink | `conversion`, `converted-history`, with the real 0.4.0 | Lost stores: `upgrade/conversion.rs` |
| A member that reboots on an old disk loses nothing | `saved-beside-old-disk` | |

Each new check gets a planted fault in every run. We also left out `token revoke`, a `user remove`, `--hold` and `--window` with `PRETEND=1`, on seed 47. That broke `token-ends`, `gateway-tokens`, `whole-restore`, `hold` and `window`.
`undo`, `host-pools`, `headroom`, `local-gateway` and `conversion` only compare what was seen with what was expected, so their plants show little.

#### Where the new scenes were wrong

| At first | Now |
|---|---|
| A local gateway counted as started once its port was open. Seed 48 then killed the orchestrator before the gateway had heard from it, and the gateway exited 1, as it may on a first start | The scene waits until the log says that it serves |
| `host_pool` asked for a rebalance while its own change was still running, which is refused | It waits first |

#### Where the audit was stale

A second model read these changes, and found each to follow the manual, apart from the fourth, which the runbook has gained since. After the first four, the audit caught all 116 planted faults in the records of seed 6401. Three of those plants are new, and one was rewritten for the fence's rule.

| It demanded | The manual says | It demands |
|---|---|---|
| A fence ends 4 s after its first call | A pause between two calls counts as 1 s at most | That |
| A frozen gateway refuses nothing, and closes nothing | After 5 s it refuses each older connection's next pipeline, and closes it | The audit itself froze that gateway for 5 s |
| `proxy` is never refused for a watch, and others only on the watched slot | Any first transaction may be, for a minute after all holders have died | The audit killed every process in the last minute |
| `destroyed` is a member's last record | A fault can keep the folder, and the changelog lets `ebb recover` call its member back | That `cancelled` falls within a run of `ebb recover` |
| A small `volumeSize` is accepted | It needs headroom | The scene that fills the volumes sets `headroom: none` |

The fourth looked like a skipped stage, but was the proof at work. A member failed between the record and the deletion, so the ticket was void, and the agent put the folder back. The recovery then used it.

### An earlier check, on 5c456df5

A second model, which wrote neither the product nor the play, [tightened the checks](#where-the-play-was-wrong) and ran three fresh seeds on a release build, once each. They ran side by side in about 5 minutes, at load averages of 130 to 150 on 32 cores.

| Seed | Requests | Random faults | Removals judged | Result |
|---|---|---|---|---|
| 21 | 264,721 | 28 | 26 | All 44 checks held, and each noticed its planted fault |
| 22 | 320,278 | 26 | 31 | The same |
| 23, with `CUTS=1` | 273,365 | 25 | 30 | The same |

**Two wrong answers were open at that commit.** Both need a stock client's unawaited or pipelined calls in a hand-over, which neither history here has. So `pipeline-order` and `hand-over` say nothing about them.

An older checker, written for 735e710f and not in this repository, then played once: 300 s of overlapping faults amid changes of size, zones, coordinators and config. It recorded 1,639,022 operations and 69 removals.
It found no lost write, wrong answer or unproved removal, and all 9 rounds converged. But it exited 1, on five of its rules:

| It reported | Cases | What the record shows |
|---|---|---|
| The search for an order gave up | 1 of 14,739 groups | With ten times the budget, it found one for the same record |
| `MOVED`, and closed connections | 75 and 385 | All were at gateways whose hosts were retired, in maintenance or sidelined for slow answers. Hand-overs are newer than the checker |
| `UNCERTAIN` came too soon | 21,558 | 16,054 were such gateways' refusals of `proxy`. The other 5,504 went to nameless clients, whose longest wait is now 1.8 s, as the changelog says. The quickest took 0.8 s |
| A member led no shard as `ebb wait` returned | 2 | It had just restarted, and led some within 1.2 s. The manual doesn't promise that it would |

One of those hand-overs was needless. A zone's two members were sidelined for answers of 80 to 600 ms, with no fault on their links, probably for want of processor time. Both gateways then sent clients away for under a second.
The manual allows each step.

### The other checks of that commit

Each ran once, side by side, at load averages of 40 to 260. The first five rows are `scripts/long-checks`.

| Check | Result |
|---|---|
| Every regression script | All 483 that should pass did. Of the 13 with open bugs, 9 failed |
| The generators, seed 7001 | Five passed. `hand_overs`, which is expected to fail, did so only for valkey-glide's repeated keys |
| The audit, seeds 7001 and 7002 | All 60 promises held in each. We didn't look whether `converges` used its second wait |
| 100,000 simulator seeds from 9,000,000 | Three failed. One [lost writes](bugs/third-is-passed-over-with-no-operator.md) after two old snapshots, and two waited for a person: after [damage](bugs/verified-leaver-has-the-only-sound-copy.md), and after [a restart](bugs/restart-races-a-voter-that-never-rebooted.md) |
| 200 seeds of each of 14 other kinds | One [shrink was delayed](bugs/copy-waits-for-a-source-that-left.md) |
| Homes of every release, killed in mid-shrink | All opened whole, and finished |
| The README's demo, from a fresh clone and without root | Every promise held |
| The default tests in that clone, in four parts with 2 cores each | All 1,607 passed, in 45 minutes. The parts shared one lock, so real installations ran one at a time |
| 1,000 members to 600 | [One benchmark failed, and a lighter one passed](bugs/no-leader-among-a-thousand.md) |
| The main job | Every check held [on one machine](roofline-of-a-shrink.md) and [on 90](machines-benchmark.md#90-machines-with-proofs-and-tls), where latency has regressed |

One test failed under `.ci/run`, and its fixture was at fault. The made-up next release changes a reply's encoding, and undid that in serde, past which a gateway now reads long replies. The patch now undoes it there too.

In the next run, `a_controller_whose_disk_is_rolled_back_catches_up_with_or_without_its_high_water_mark` failed. In the second for which its controller was down, another test's orchestrator drew the same port, as a foreign
certificate there showed. The controller refused to start, and said why. Nothing reserves a stopped installation's ports, so that can recur. Neither the product nor the test was changed.

### Earlier runs of the play

It found one loss, which is fixed. These are all the runs past the first trials of single scenes. They used debug builds, at load averages of 120 to 230 on 32 cores, and a whole one took 4 to 8 minutes.

| Build | Seeds | Requests in each | Result |
|---|---|---|---|
| a43d138 | 2, 3, 6 | | **The database stayed down after a power cut,** and we ended the runs |
| a43d138 | 4, 5 | 208,647 and 232,764 | All 44 checks held. `DBSIZE` was then asked only at rest |
| a43d138 | 7, 8, without copied volumes | 257,697 and 286,266 | **`dbsize` broke.** The other 42 that were reached held |
| e654de2 | 9, 10, 11, without copied volumes | 228,907 to 285,115 | All 43 that were reached held |
| The fix, built just before it landed as d109363 | 12, 13, 14 | 203,444 to 263,163 | All 44 held |

Seeds 7 and 12 had `CUTS=1`, so a power cut followed every scene. The play grew between these runs, so the earlier seeds now give other stories.

**Writes that a fresh copy acknowledged were lost in a power cut.** Three seeds happened to cut the power soon after two zones' volumes had been put back from copies. Those members had caught up and taken writes,
but `cp` syncs nothing, and nor did they sync the files that they found. Their identity files came back empty. With a whole home and `--from-copy`,
[none of 256 keys could be read](../regressions/loss/power_cut_just_after_a_copy_starts.py), and with a `sync` after the copy all could. That script passes with [the fix](found-files.md), and seed 12 meets the same sequence.
No scene was written for this. It came of shuffling two that each passed alone.

**`DBSIZE` answered 0, or far too little, for up to 14 s after restarts.** That was known, and 86260ca had already mended it. It shows that this check can fail on a real build.

### The promises

"Elsewhere" names tests by the product's authors, or the audit, for the parts that the play leaves out. They weren't run for this entry. A name with `.rs` is under `crates/cli/tests`, and any other is a regression script.

| Promise | The play's checks | Left to tests elsewhere |
|---|---|---|
| An acknowledged write is in 3 zones, and survives resizes, the deletion of every pod and the loss of two zones' disks | `saved`, `three-zones` | |
| It is synced | `saved-in-power-cut` | Torn blocks: `power_cut_spoils_the_logs_last_block` |
| After a power cut with one dead machine, `status` gives one `ebb forget`, after which every shard takes writes | `power-cut` | Three coordinators: `shrink_through_a_fatal_power_cut` |
| A volume goes only after five stages and a fresh proof | `stages`, and `saved` when two zones are wiped after a shrink | The proof's age: the audit's `proof` |
| Commands and transactions are linearizable, and a write takes effect once | `linearizable`, `atomic`, `at-most-once` | Other commands: the audit |
| A refused write has no effect, and no error invites a resend | `no-effect`, `errors` | `OOM`: the audit |
| A pipeline keeps each key's order, and an `UNCERTAIN` write never follows a later one, in any slot | `pipeline-order`, `uncertain-order` | |
| Coordinators span their zones, and an impossible change is refused whole | `zone-spread`, `refused-whole` | |
| The cluster reaches the last request | `converges` | Config, rollback, pause, cancel, rollouts and controllers: the audit |
| `ONCE` runs once and repeats its reply, at any gateway, after any fault and in a restored cluster | `once-resent`, `once-repeated` | The window's end, and a full cluster: `once.rs` |
| `EXEC` aborts if a watched key was written | `watch` | Stock clients that move: `hand_over_drops_a_watch` |
| A key never expires early, does expire, and never returns | `never-early`, `stays-expired` | Clocks that jump: `clock_jump_expires_keys` |
| A scan has each lasting key once, and any gateway takes its cursor | `scan` | Side ports: `every_library` |
| `DBSIZE` estimates all shards, or fails | `dbsize` | |
| An overload's refusal has no effect | `overload` | How soon it comes: `measures/goodput` |
| A hand-over counts each write of a default client once | `hand-over`, with blocking redis-py | Other libraries: `generators/hand_overs`. `ebb rebalance`: `gateway_is_replaced_in_a_rebalance` |
| A `safeToStop` host is sealed, and switching it off meets no write | `sealed`, `safe-to-stop` | A maintenance that runs out: `handing_back.rs` |
| `--retire` empties its hosts | `retire` | Several clusters: `fleet_hands_its_hosts_back` |
| Rolling maintenance takes each host once, a zone at a time, when it leads nothing | `rolling` | Stopping at a failure: `handing_back.rs` |
| A request that exited 0 outlasts a lost or old store | `requests-stand`, for sizes, users and tokens | Pauses: the audit |
| Members that `recover` gives up serve nothing once their shard goes on | `fence` | `--switched-off`: `given_up_side_serves_stale_reads` |
| Copied files are noticed, and `--from-copy` has all that they hold | `stamps`, `saved-beside-copies` | |
| An upgrade closes no connection, reaches every process, and can be undone until it is finalized | `upgrade`, `stays-open`, with a rebuild | New formats: `generators/upgrades`. A bad release: `release_that_aborts_late_stays` |
| A backup goes on through faults, and a restore is one instant at or before the time asked for | `backup`, `restore`, `kept-deadlines` | S3: `backup_store_fails`. Damage and `keep`: `backups.rs` |
| An export is one instant within its run, and an import loads it with its deadlines | `export`, `import`, `kept-deadlines` | From Valkey: `import_and_export` |
| Replicas agree, and `ebb compare` says so through faults | `compare` | Naming one that differs: `bad_memory_changes_one_replica` |
| Required TLS holds at every endpoint, gateway and member | `tls` | Between machines, and forgotten hosts: `generators/secured_fleet` |
| An ended password opens nothing, and a reader can't write | `users` | |
| Roles and revocation hold, and are audited | `tokens`, `audit-log` | Selectors and lifetimes: `access/tokens.rs` |

The play doesn't judge speed, capacity, diagnosis, metrics, the web page or `kubectl`. Nothing covers these:

- Physical disks, 333 GB on a member, or a drain of hours.
- Lengths of time as they are by default: 35 days of backups, or certificates that age for a week.
- Java clients, and a current go-redis.
- One history that is judged by all of these promises at 90 members and 150,000 writes a second. The play makes under 1,000 requests a second, on one kernel, whose members talk over Unix sockets.

### The shortened manual

The second model compared the shortened manual with that of 200e88c9, and its user pages with those of 735e710f. The five guarantees and the fault model had lost nothing in the shortening.
About 30 lesser statements had gone or changed their sense, and are back in 330 words:

| Kind | Examples |
|---|---|
| A promise was gone | Commands on several keys are atomic. No command on a key gets `TRYAGAIN` or `CLUSTERDOWN`. `WATCH` notices a change that was undone. A deposed controller permits no deletion. No wrong clock hurries a backup's removal. A member's number isn't used twice. Earlier releases' data opens |
| A limit was gone | A read can find a key just past its deadline. A seal needs another gateway. A gateway that crashes in an upgrade closes its connections. A backup's store that goes back may leave a gap |
| It promised too much | That `ebb recover` is held to a dry run, when without one it goes ahead. That `status` knows when it would lose nothing, when a disk may have been rolled back |

### The changes for speed

These were tried with debug builds on a busy machine, and nothing was found. The build had `log-end-once.patch` and `keep-hints.patch` of `experiments/drain/`, which the product lacks. The first two rows are about those.

| Doubt | Trial | Result |
|---|---|---|
| A proof stops short of the log's end | 80 lengths of log in pieces of two blocks, sound and with the last entry spoilt, a third of them after a restart | Each damage found, and no false alarm. The test fails if the reading ends at any trailer, or at one in a piece's last block |
| A kept hint reorders writes, or holds them at a failed primary | `new_primary_fails_at_once`, seven runs, beside six of 200e88c9 | No error or change of order. Both wait 1.4 to 1.5 s for a frozen primary, and at most 0.5 s after a kill, a split or a deletion |
| A sleeping sealed gateway overlooks a latecomer | `idle_seal_redirects_latecomers` | Six of six ran elsewhere within 0.13 s |

### That each check can fail

Every run plants one small fault for each check in a copy of its own history, and a check that misses it is `BLIND`, which fails the run. Fifteen checks only compare what was seen with what was expected,
so their plants show little. `PRETEND=1` therefore leaves out nine commands, such as `user remove` and `wait --hosts`, and requires twelve checks to break. All did.

Two bounds are the play's own, since the manual gives none. `DBSIZE` must be within 5% at rest and never 10% short, and a copied deadline within 2 s.
No build with a guard switched off was tried. So `fence` shows that the far side is silent, but not that the wait in `recover` is what silenced it.

### Where the play was wrong

| At first | Now |
|---|---|
| Every host rebooted as two zones got copied volumes, and the cluster waited for `ebb recover` | The runbook says that it will. Only the copies' hosts reboot |
| `errors` broke on `ERR this cluster requires TLS`, just after TLS was required | That refusal is allowed, but only on a plain connection while TLS is required. `no-effect` still judges it |
| After a power cut, `ebb chaos` knew no host to hold down, since `agent.json` isn't synced | The scene syncs that one file first |
| 200 clients with 100 kB each met no overload in 15 s | 300 with 200 kB do in about 2 s |
| `retire` held with no `wait --hosts`, since the shrink had ended during the faults | Hosts go off as soon as that returns, amid the faults, and leaving it out is noticed |

The first three of these eased the play. The second model's review found two of them right, and narrowed the refusal for TLS, which any client could have got at any time. It tightened five more checks, and changed no seed, load or fault:

| It was looser than the manual | Now |
|---|---|
| `proxy` could be redirected | It can't |
| Errors to `WATCH`, `STRLEN`, `MGET`, `DBSIZE` and queued commands weren't judged | They are |
| Only a refused `APPEND` had to have no effect | So must a refused `SET` |
| A read could hide the later write that an `UNCERTAIN` one had followed | Writes are also compared by themselves |
| A restored cut could be 1 s older than its time, and any cut could lack a key that was deleted later | It is within 1 ms, and has that key |

A trial of four scenes on an earlier debug build, with seed 20, broke none of these. They have no planted faults of their own.

## Choices

- **One search for every command.** Checks by kind (registers, counters) are linear, but can't judge `MULTI` or `IFEQ`
  mixed with deletes. A depth-first search over three keys under one hash tag judges them all. Groups are retired
  after 250 operations or 3 unknown outcomes, and no search has used up its budget.
- **A hand-made fault in a record isn't enough.** All that `plant.py` plants are caught, but that only tests the
  checks. Builds with a guard switched off test whether the run ever reaches the fault:

| Switched off | Result |
|---|---|
| The fresh proof and the ticket | `proof` failed for 6 of 18 volumes |
| Waiting for all three copies | `three-zones` failed for 14 of 15 writes. `pipeline-order` failed too: a read that is run again relies on no later write having been acknowledged |
| The confirming round | **Passed at first.** Readers timed out on other keys and dropped their maps. With a scene that keeps readers on a deposed primary, `linearizable` failed for 4 groups |

## The first runs after 735e710f

Four seeds ran on debug builds from 200e88c9 on, at load averages of 80 to 280. None lost a write or gave a wrong answer. Each broke on something else, so two seeds are a thin sample.

| Seed | What broke | Cause | Change |
|---|---|---|---|
| 41 | `zone-spread` | A lost quorum now restarts by itself, on one coordinator | Allowed until a shard is writable. `needs-a-person` no longer excuses a wait |
| 43 | `serves` | [A real outage](bugs/two-hung-disks-stop-a-shard.md) | Fixed |
| 44 | `stays-open`, `only-a-delay`, `proxy-serves` | The slow link was that of the clients' gateway, whose hand-over sends `proxy` away | Allowed at such a gateway alone. The story `hand-overs` always gets there |
| 45 | `converges` | Three of the audit's kills began a test of the config, which outlasted the 90 s wait | If that is the only cause, a new config ends it |

The regression scripts showed one more fault, which is open. `very_slow_link_stops_writes` failed in 3 runs of 72, most of them cut short after the onset, and in none of 20 on 735e710f. In the one that was traced,
the stall was judged under a second after the link had slowed, before a round trip could be timed. So the zone's only member was left out for 4 s.

`many_shards` missed its limit in three of four runs on that busy machine: 4,096 shards took 12 to 20 s, against 2.3 to 5.2 s for 256. One run on 735e710f took 15.7 s against 3.8 s, which just holds. It wasn't traced.

Four scripts of stock clients failed only while eight scripts and the audit shared one session, and so one share of a busy machine. With a session each, one of them sent 128 pipelines where it had sent 11, at the same load.

## The result at 5a8489c

No run lost a write, gave a client a wrong answer or destroyed a volume without a proof. Of 55 checks, 51 held in both runs, and four broke on three faults that cost availability.
Both used a release build and `--seconds 0 --jobs 5`, side by side, at load averages of 80 to 190 on 32 cores. A fault is one kill, freeze, lost or unplugged machine,
deletion of every pod or harmful `ebb chaos` command.

| Seed | Homes | Requests | Faults | Volumes destroyed | Held | Broken |
|---|---|---|---|---|---|---|
| 421 | In memory | 2,743,739 | 391 | 304 | 53 | **`paused-copies`, `serves`** |
| 422 | On the disk | 2,319,438 | 391 | 311 | 52 | **`oom`, `room`, `serves`** |

**A pause held a repair.** With half-done copies held by `ebb pause`, a zone was wiped. Two of 16 shards stayed on two full copies for all 60 s, and were whole 0.1 s after
`ebb resume`. The leader counted the paused copies as streams, so their receivers had none free. The story now keeps a cap in two of its pauses, and then showed this in three runs of three.

**While the original still ran after `--take-over`, requests for a quarter of the shards hung,** in both runs, until it was stopped 20 s later. `status` warned of the old machine, but
counted every shard as writable. A gateway dials both the map's address of a member and the orchestrator's, so it probably linked to the copy, which had no session.

**Two drains stopped at 85% of their small disks, and writes were then refused for 22 s.** Within one second every disk lost 2 to 20 MiB of room, with no copy of the audited cluster running.
On these disks only 12 MiB lie between 85% and 100%. We first blamed the logs, but they grow by 512 KiB at a time. The other cluster may have flushed what it had replayed after a restart.

Each of the 24 scripts that reproduce earlier faults was run once beside the audits, and 23 passed. `many_shards` took 17.1 s against its limit of 12.9 s, at a load average of 190, with every answer
right. Three more runs, at about 70, took 2.3 to 4.0 s against limits of 7.0 to 7.5 s.

### Runs on the way

| Commit | Seeds | Played | Requests | Broken |
|---|---|---|---|---|
| 859fc01 | 401 | The 24 stories and 50 checks of that time | 1,699,494 | Nothing |
| 859fc01 | 402 to 407 | The new stories | | `serves` and `live-gateways` in `machines`. `map` and `zone-spread` in `old-voter` |
| c68af4a | 408 | All | 2,760,310 | `live-gateways`, and `converges` once |

All 24 scripts passed at c68af4a, and each of 93 faults planted in the records of seed 408 was caught.

**After `--take-over`, clients were sent to the old machine for 48 s,** until an election, while `status` said `converged` and `safe`. A member says once in a session where its
gateway is, and the leader dropped that word while the original still held the place. More often the leader kept "no gateway", which only costs a hop, so `live-gateways` was added to see both.
It broke in all three runs before 59809a3, and has held since.

**A `wait` that ran out of time printed a frozen member as up,** though not as safe, at 859fc01. Since 80adea5 it ends on a fresh status.

### What was added

Six stories and five checks cover separate machines, recalls, faults in a pause, spaced syncs, packed ledgers and old coordinators. This time the code was read too.
Since Unix sockets came, no story on one machine sends replication over TCP, so `machines` builds five from namespaces. In `crowd`, the members' own records showed 33 to 36 logs waiting, so their syncs were spaced.

The wait that [seed 311 met](#the-result-at-75f073d) is now provoked in `old-voter`, and the audit runs `ebb recover` wherever `status` asks for it. `needs-a-person` accepts that only if the record shows a reboot of every host,
three coordinators, and a log from before its coordinator's last wipe or seat. With five coordinators, or a coordinator's own old log, the cluster must heal by itself, and did. No recovery lost a write.

Three checks were eased after they failed, and one was tightened.

| Check | Change | Why |
|---|---|---|
| `zone-spread`, `map` | During `recover`, one coordinator is allowed while no shard is writable, and so is a map with no epochs | A lost quorum restarts on one member, which then hears from the others |
| `converges` | Shards may fall back to two full copies if `wait` met a member in its recall | `wait` returned, and 0.1 s later the recall ended. The guarantees allow that |
| `append-only` | Each reading is compared with the last that ended before it | It compared only neighbours that didn't overlap, and so missed a planted gap |

### Changes to tests since 92a81ed

Each was read as a diff. Those that follow a renaming, or only add, are left out.

| Change | As strict? |
|---|---|
| A rollout's test waits for sizes before its dry run (92a81ed) | Yes. No assertion changed. A dry run before the first heartbeat is no longer tried |
| `messages_grow_no_faster_than_the_cluster` runs 100 and 400 members, not 40 and 160 (f68a29e) | Stricter in form: no allowance, and the shrink is judged alone. It fails at the old sizes, with 10 and 11 orders a shard, where a larger share of the larger cluster leaves. It also holds at 200 and 800 |
| The test of two wiped zones and a reboot became two (f68a29e) | Yes. One keeps the faults and one the assertions, and both read every write back |
| Replies across a recovery, whole disks in rough runs, and hung disks in every story (78f1232, 1e80912) | Stricter |
| The simulator's check of `status` asks for pings (a7512db) | Much stricter. What the orchestrator shows when pings are late is left to the audit and the tests on real processes |
| A simulated folder waits for a deletion (6972c4a), a following learner stays connected (1c4e12d), the toy database is unbalanced in a drain (91a0740) | Yes. Each makes a model more like the product, and no check changed |
| The simulator gives room to any data that came by no copy (a959995) | Looser, with cause: a disk that goes back to before a split has larger shards |
| Its other clusters go through admission (0ee85fb) | Yes |
| Its check of a recovery leaves out a member that the restart retires (b013527) | Looser, with cause. It takes the product's word for who is retired |
| In its rollouts, slowness ends at `resume` (f31a972) | Narrower. Going on with a cluster that stays slow is no longer tried there |
| Its check of the ledger reads the store's entries (f31a972) | Yes, but it never unpacks a page. The audit's `ledger` does |
| Its check after `wait` leaves out slow disks, and stops at any sidelining (859fc01) | New, and as wide as the guarantee. A sidelining excuses every shard, and not only that member's |
| Stream counts and the pace's floor doubled (4aadbb7), and the drain's machines are more unequal (030f7e7) | Yes. They follow the design, and the drain's limits are the same |
| The tests of the old loops for syncs went with them (cde16c3), and a held stream first moves 256 KiB (350c00b) | Yes. The new rule has tests of its own |
| Storage tests spoil only kept files, and wait for flushes (d31754f, 871260c) | Yes. No assertion changed |
| Tests of the time left say how many receivers are busy (afc58b8) | Yes, with one more case |
| The health stories freeze a zone's members, and not its gateways (2a93315) | Narrower. Their figures now say nothing of a frozen gateway |
| The director's stories run real members, and those of recovery restart them after a move (1c99363) | Stricter, but for that restart, which stepped around [a real fault in what `recover` lists](model-worlds.md). 4268aad put the old set-up back |

## The result at 75f073d

Of 50 checks, all held in one run, and four broke in the other. No run lost a write or gave a client a wrong answer.
Both used a release build and `--seconds 0 --jobs 4`, side by side, with homes in memory, at load averages of 43 to 81 on 32 cores.

| Seed | Requests | Volumes destroyed | Held | Untested | Broken |
|---|---|---|---|---|---|
| 311 | 1,362,002 | 127 | 44 | 2 | **`converges`, `serves`, `saved`, `exit-codes`** |
| 312 | 1,570,790 | 163 | 50 | 0 | 0 |

**One old disk and a reboot of every host left the database waiting for a person.** There were three coordinators. One was put back to a
snapshot, and every mark was dropped. Its disk had been wiped since that snapshot, so the log that came back was presumably that of a Raft node
that had been replaced, and counted as lost. [The stricter rule for old logs](sole-witness.md) then wants more than the other two. `status` said so, and named `ebb recover`.
The main story never runs that command, so it stopped half way, with two checks untested. `saved` broke only because no key could be read.

We then started the kept home and ran `ebb recover`. The cluster converged in 1.6 s, and the last reads of all 2,232 groups of keys were explained by their
acknowledged writes. So the wait is safe, and follows the rule for coordinators' restarts. The fault model in the guarantees didn't name
this wait until 92a81ed.

**One `ebb status` exited 1 while one controller was becoming three**, with "the leading controller changed before it answered; see whether the request took effect".
No fault was in force. A read could simply be sent again. This is Ebb's fault, and is there at 75f073d.

Two small fixes followed, to a seed's old log and to `ebb up` with a wiped controller. At 32c8278, which has both, a debug build played only `controllers`, `witness`,
`disks`, `creation`, `store` and `old-store`, with seed 315. In 177,175 requests, the 30 checks that those reach all held.

### What was added

Gateways, copies that resume, capacity by real disks, the sole witness, rollouts, splits and controllers got ten stories and nine checks. Their design was read from
the docs, but this time their tests and some of their code had been read too. Proofs and epochs are judged by slot, so that they hold across a split. Each of 81 planted faults
was caught, in the records of the runs below. Those were debug builds at load averages of 60 and more.

| Commit | Seeds | Played | Broken |
|---|---|---|---|
| 008e242 | 1 | The 21 stories of that time | `append-only` in three stories, and `only-a-delay` |
| 92a040d | 5, 6 | All | `auto-shards`, which wasn't built yet. With seed 5, `exit-codes`, since a copy had ended too soon |
| 50522f8 | 5, 7, 8, 9 | `resume`, `auto-splits` | `cap-holds` in two runs |

| Finding | Outcome |
|---|---|
| A `destroyed` record's JSON gained and lost the field `folderRemainsOn`, so one reading of the ledger wasn't the start of the next. A lost store was suspected at first, wrongly | The field left the JSON |
| After every pod was deleted, a copy capped at 768 KiB/s moved 17 MB in a second. The receiver heard of its copy before it heard of the cap. Only a stray exit code showed it, so `cap-holds` was added | Fixed in 4fee02f |
| A gateway gave writes up after 3.5 s, where the docs said 4.5 | The docs now give the range, and the new check's limit went from 4.3 s to 3.4 |

One other check was eased after it failed. A reading command may now fail with "none of the controllers leads" while the audit has killed or frozen most of them.

### Changes to tests since b02935d

Changes to existing tests, and to the simulator's checks, were read as diffs. Most follow a change of design and are as strict as before. These are the exceptions.

| Change | As strict? |
|---|---|
| The simulator stopped putting an old coordinator's log back beside lost ones, and the guarantees were narrowed (c8e4b41) | No. acea405 fixed the product, and restored both |
| The simulator's check of `status` restarts its 8 s whenever any process stops or starts (d283d89) | Weaker. It does so for all six claims, whichever process it was, so a lasting untruth goes unseen while faults come less than 8 s apart |
| That check takes an escorted epoch's next primary, and a primary whose orders are held, for serving (d283d89, cfb3614) | It excuses more, with cause. The second also excuses such a primary if it has stopped serving for another reason |
| `messages_grow_no_faster_than_the_cluster` passed only once the size of a small copy was raised past its shards' (474b2d6) | It now also runs shards of 64 MiB, and allows them one more order each. That growth is real, and not fixed |
| In `--rough` runs with three coordinators, a wiped primary keeps its coordinator's log (9c7682e) | Narrower, with cause: the old fault and a power cut now rightly wait for a person. It is close to the wait that seed 311 met |
| Two wiped coordinators of five no longer heal after a power loss, nor does a shard with a sole witness (acea405, b723337) | Yes. The tests require the wait, and then that recovery loses nothing unless a disk was put back |
| An `UNCERTAIN` write must precede later ones only through one gateway (788f936) | Yes. It is what the guarantees promise, and more than was checked before |
| A resent write is judged by the entry that can be committed (403d257) | Yes. A test shows that a deposed primary's entry can't save a write whose own entry is decided |
| The simulator no longer judges replies to requests that were open across a `recover` | Slightly weaker |
| The tests of how clusters share a host's bandwidth went with that mechanism (474b2d6) | We saw none that takes their place |

## The result at 962dcf6

Of 41 checks, 40 held in both runs, and `slow-member` broke in one. No run lost a write or gave a client a wrong answer.
They were run and counted as [at 833f550](#the-result-at-833f550), and mostly beside those runs.

| Seed | `--seconds` | Requests | Faults | Volumes destroyed; judged by `proof` | Held | Untested | Broken |
|---|---|---|---|---|---|---|---|
| 208 | 0 | 1,139,028 | 169 | 94; 94 | 41 | 0 | 0 |
| 209 | 0 | 891,048 | 171 | 97; 94 | 40 | 0 | **`slow-member`** |

**A member with a slow link was neither sidelined nor named in 121 s**, until the audit cured it. The check allows 60 s, and failed in 2 of 11 cases,
both for this member. It was in `slow`, with `--link 150ms`, in a calm cluster of 10 that was 1 s old. The member was a coordinator and had a zone-mate,
so the exemption for a whole zone doesn't apply. Every shard still took a write, but clients made 200 to 250 requests a second, against 2,900 later in the story.

The leader logged the member as slow in only 8 separate seconds, each time as a first strike. The logs don't say why the other seconds passed.
One untested guess is that its own links were the only ones measured between its zone and some others, so that their delay was taken for distance.
That [turned out to be so](health.md#what-went-wrong).
The fault is Ebb's, and is there at 962dcf6. That commit changes only when a sole voter in doubt trusts the list of members, and this story
passed in the other four full runs on it and on 833f550.

## The result at 833f550

All 41 checks held in all three full runs. No run lost a write or gave a client a wrong answer.

Each seed ran once, in a release build, side by side on 32 cores shared with other work, with homes on the disk. A request is one
attempt, answered or not. A fault is one kill, freeze, deletion of every pod or harmful `ebb chaos` command.

| Seed | Options | Requests | Faults | Volumes destroyed; judged by `proof` | Held | Untested | Broken |
|---|---|---|---|---|---|---|---|
| 201 | `--seconds 300` | 1,304,604 | 209 | 111; 111 | 41 | 0 | 0 |
| 206 | `--seconds 0` | 1,056,769 | 174 | 93; 93 | 41 | 0 | 0 |
| 207 | `--seconds 0` | 1,184,896 | 161 | 93; 93 | 41 | 0 | 0 |
| 201 | `--only hardware` | 51,384 | 9 | 9; 9 | 23 | 18 | 0 |

The last run plays one story, which doesn't reach 18 of the checks, so it exits 1.

With two disks hung, all 32 shards took a write within the limit in all four runs. That scene broke `serves` at 594670a, and 833f550
[changes what the leader makes of it](overload.md#two-hung-disks-passed-for-congestion). It had also passed five runs in six before, so these four alone don't
show that the bug is gone.

## The result at 594670a

Of 41 checks, 40 held in all three runs, and `serves` broke in one. No run lost a write or gave a client a wrong answer.
`progress`, which broke at 8463cd5, held in all 4,139 cases. A seed doesn't fix timing, so that alone doesn't show that its bug is gone.
They were run and counted in the same way.

| Seed | `--seconds` | Requests | Faults | Volumes destroyed; judged by `proof` | Held | Untested | Broken |
|---|---|---|---|---|---|---|---|
| 201 | 300 | 1,371,144 | 202 | 117; 113 | 40 | 0 | **`serves`** |
| 204 | 0 | 1,235,658 | 174 | 91; 91 | 41 | 0 | 0 |
| 205 | 0 | 1,077,058 | 173 | 93; 93 | 41 | 0 | 0 |

**Two hung disks stalled writes to 7 of 32 shards for about 25 s**, until the audit killed both members. The check allows 20 s. It was
in `hardware`, just after the start of a shrink from 10 members to 6. One disk was a leaver's, and the other a coordinator's in another zone.

| Seconds after the hang | What the record and the leader's log show |
|---|---|
| 4.2 | The coordinator is sidelined, and six of its shards soon go on without it |
| 4.3 to 4.8 | Six proposed epochs make no progress |
| 5.1 | The leader logs `members are late all over the cluster`, though the other disks sync in 1 ms |
| 5 to 25 | Seven shards keep a hung replica. The writes tried get `UNCERTAIN`, `CLUSTERDOWN` or no answer. `status` counts all 32 shards as writable, and names only the coordinator as slow |
| 25.4 | Both members are killed, and the seven shards fail over at once. The shrink converges 19 s later |

So the leader took two faults for [congestion](overload.md), in which it waits 30 s if there is strain, and 3 s if not.
It was 6 s old, which counts as strain only until it is 10 s old. The logs don't say why it went on waiting. The fault is Ebb's, and is there at 594670a.
The fix between the two commits touches only `status`, and this scene passed in the other five runs on them.

## The result at 8463cd5

Of 41 checks, 40 held in all three runs, and `progress` broke in one. No run lost a write or gave a client a wrong answer.
They were run and counted in the same way.

| Seed | `--seconds` | Requests | Faults | Volumes destroyed; judged by `proof` | Held | Untested | Broken |
|---|---|---|---|---|---|---|---|
| 201 | 300 | 1,008,363 | 204 | 101; 101 | 40 | 0 | **`progress`** |
| 202 | 0 | 865,571 | 175 | 96; 96 | 41 | 0 | 0 |
| 203 | 0 | 1,067,160 | 174 | 98; 93 | 41 | 0 | 0 |

**`bytesMoved` went back from 9,212,597 to 8,577,872**, in 6 of 1,456 cases. Every member had just restarted during a growth, and two
statuses showed the higher figure. The orchestrator, which hadn't restarted, was then cut off from the database. For the next 3 s, `status` showed
the `bytesMoved` of 0.3 s before those two. The docs say that it stays as last known, so the fault was Ebb's. Status showed the count from a leader
that was still registering its members, but kept only answers that had every figure. Since 594670a, it keeps that count too.

## Runs on the way

Each ran once, with `--seconds 0`. The last five stories and three checks were added after seeds 101 and 102, and a trial of just those
stories, with seed 103, broke nothing.

| Seed | Commit | Homes | Requests | Volumes destroyed | Held | Untested | Broken |
|---|---|---|---|---|---|---|---|
| 101 | 0e3294c | In memory | 1,135,445 | 79 | 38 | 0 | 0 |
| 102 | 0e3294c | In memory | 1,051,304 | 81 | 38 | 0 | 0 |
| 104 | 0e3294c | In memory | 1,104,544 | 91 | 41 | 0 | 0 |
| 105 | 0e3294c | In memory | 1,070,682 | 101 | 41 | 0 | 0 |
| 106 | 8575568 | In memory | 1,047,114 | 91 | 41 | 0 | 0 |
| 107 | 8575568 | In memory | 1,078,791 | 91 | 41 | 0 | 0 |

At 200e89a, seeds 108 and 109 played only `slow` and `hardware`. Seed 108 **broke `slow-member`**, through
[a mistake of the audit's](#its-own-mistakes). With that mended, `slow` broke nothing with seeds 108 and 110.

## First runs

Release builds, on a shared 32-core machine. No run broke any of the first four promises, or failed to converge.

| Seed | Commit | Seconds | Answered | Volumes destroyed | Broken |
|---|---|---|---|---|---|
| 2 | 8ea7b92 | 150 | 181,460 | 42 | `progress` |
| 3 | 8ea7b92 | 120 | 106,564 | 27 | `progress` |
| 4 | 8ea7b92 | 120 | 153,804 | 30 | |
| 5 | 6fffc88 | 180 | 211,733 | 58 | |
| 6 | 6fffc88 | 180 | 175,299 | 36 | |
| 7 | 6fffc88 | 180 | 163,897 | 46 | `serves` |
| 8 | 8834e9e | 180 | 182,116 | 43 | `converges` |
| 9 | 8834e9e | 180 | 214,082 | 49 | |
| 10 | 786b0f5 | 140 | 159,946 | 34 | |
| 7 | bea8163 | 180 | 200,891 | 54 | |
| 8 | bea8163 | 180 | 187,025 | 41 | |
| 11 | bea8163 | 180 | 179,996 | 45 | |
| 12 | bea8163 | 180 | 190,669 | 38 | |

The four runs at bea8163 were made once each, side by side, and all 26 checks held in each. `proof` judged all 178
deletions. A seed doesn't fix timing, so the passes of 7 and 8 don't show that their earlier failures can't recur.

Beside them, the simulator ran fresh seeds at the same commit: `sim run --first 5000000 --seeds 20000 --jobs 10`.
None of the 20,000 broke a promise, in 323 million steps with 4.7 million acknowledged writes and 39,369 removals.
794 needed `ebb recover`, and 206 of those were beyond it, so they are excused from converging.

## The first version's runs

Each check ran once, side by side on 32 cores. The binaries were built at a5bb129, and the tests ran at a47f4ad, which has the same crates.

| Audit seed, `--seconds 0` | Answered | Volumes destroyed, all judged by `proof` | Checks that held |
|---|---|---|---|
| 21 | 315,787 | 41 | 32 of 32 |
| 22 | 349,590 | 44 | 32 of 32 |
| 23 | 345,417 | 40 | 32 of 32 |

- `.ci/run` passed its lints and 461 tests, and `long_faults` its 26.
- `sim run --first 700000 --seeds 10000` broke no promise, with 2.4 million acknowledged writes and 21,298 removals.
  695 seeds needed `ebb recover`.
- `experiments/power-cuts` passed all 13 stories with the log written through the kernel's cache: 15 cuts lost 64 sectors
  from the disks' caches, and none of 48,499 acknowledged writes. With the log's `sync_data` removed, the first cut left
  all 16 shards refusing to serve, so the check can still fail.

After one more fix, the audit ran again on `9622f45`. Seeds 31 and 32 each held all 32 promises, over 847,812 operations and 88 destroyed
volumes. None of its scenes gives an old port to a new member, which is what that fix is about.

## What it found

- **`bytesMoved` fell to 0 whenever the database was down** (seeds 1 to 3). Status had no observation, and showed
  defaults. It now shows the last figures. An orchestrator that has itself restarted has none, and the check allows that.
- **The endpoint led clients to a member that was cut off** (seed 7). Failover took 1.1 s, yet for 20 s every new
  client got that member's old map. The endpoint always tries the highest address first, and any member that answers
  `PING` will do. No answer was wrong. Since 5109716, a member reports that it is cut off.
- **`wait` returned just before a failover** (seed 8). Three zones were thawed, and `wait` saw convergence 70 ms later.
  The next status had 11 shards on stand-ins. It was later reproduced and fixed: see [status.md](status.md).

## What it leaves unchecked

Each of the five promises has a check. These parts of them have none in the audit:

- That no answer depends on the rate of a monotonic clock, or on the orchestrator's wall clock. It pauses processes, and skews
  the other wall clocks.
- That a write is synced, and survives a power loss. Nor does it try a failed sync.
- That a proof is a fresh nonce, logged after the exclusion. `proof` sees only the map and what was frozen, and
  accepts a map sampled up to 1 s after the deletion.
- That a crash at *every* step converges. Its crashes come at random.

## Three tests that were changed after they failed

| Change | As strict? |
|---|---|
| The operator's toy database: "ids ascend" became "no id twice" (a363b8c) | Looser, with cause. It still catches reuse, and the real map asks no more. But only a new cluster's seed needed the exception, and once there are shards the planner takes an unknown lower id for retired. Order could still be asserted from then on |
| The crash sweep: 10 to 6 became 10 to 5 (18b5243) | The comparison is the same, but the workload is narrower. With one member a zone, no crash meets a choice between voters. Keeping 10 to 6 too, and accepting any valid voters there, would restore that |
| The simulator lets an id be used again after `recover` (7cbc5c4) | Weaker. It excuses a real reuse (seed 50944), though only after `recover` and only if the first holder's host is destroyed. It doesn't check that no survivor remembers the id. `docs/spec.md` still says that a number is never used twice |

## Changes to tests since e64e1a1

All were read, with the test modules inside source files. These altered a test that existed, and the rest only add.

| Change | As strict? |
|---|---|
| The test of the pace's floor slows clients to 30 ms, not 20 (f9d783a) | Yes. The latency tolerated between machines rose from 14 to 21 ms in that test, so the overshoot is 1.43 times both before and after, and the bounds are the same. A new test holds 20 ms. The half on one machine, whose tolerance stayed, was tried at 20 ms and still passes. The product now lets clients wait longer, which the docs say |
| The model's timing gains `bulk_load` (0e3294c) | Yes. It is off in every older test. The product now blames no member that logs 32 MiB in a second, and the new test requires a verdict within 6 s of the load's end |
| Stalls all over the network: 90 members in place of 45 (3a7f0e4) | It dropped a case. That case still passed, and is back (8cf4166) |
| A scan across a restart ends a maintenance and waits to converge (9c5b704) | Stricter: both come after the old assertions |
| A copied file's read-back has other lengths (35d61db) | Yes. The lengths follow the new boundary, and each is tried with four sizes of the cached end |
| The load generator waits longer for its first map (ee313a9) | Yes. The overall deadline and later fetches are unchanged |
| The simulator judges each half of a joint change, after seed 1199765 failed (c299881) | It excuses more, with cause. Two of three coordinators that both lost power can't vouch for each other, in a joint change or out of one |
| It takes no quorum in mid-change for whole, after seed 1168236 failed (c299881) | Looser than that seed needed: a run's first lost disk could now end in `recover` too. Since 200e89a it applies to later losses only. With that, both seeds pass, as do the 60,000 from 1160000 |

From 594670a to 962dcf6, nothing was loosened, and `audit/` didn't change:

| Change | As strict? |
|---|---|
| Two of the simulator's checks share one test for a member in use (627a098) | Yes. The condition is the same |
| The model's timing gains `hung_disks_hold_epochs` (833f550) | Yes. It is off in every older test, so only the new one has hung disks that hold up epochs |
| The simulator gives a coordinator in doubt only a list that names coordinators (962dcf6) | Yes. It copies the product's new condition, and no check changed. Being a copy, it doesn't test the product's own line |

## Its own mistakes

- Seed 1 showed a history that was not linearizable. The client had sent a large value's digest as an `IFEQ` operand,
  and the model took the digest for the value.
- `progress` first compared a finished operation's count with the 0 of a request that had just been accepted.
- On a crowded machine, a member hadn't stopped 5 ms after its `SIGSTOP`. The audit never thawed it, and blamed the cluster for
  not converging (f893f5f).
- Seed 108 expected a member with a slow link to be sidelined again after every pod was deleted, though the shrink had left it alone in
  its zone. It then looks like a distant zone, which the docs exempt. In a cluster of 8, at 0e3294c and 200e89a alike, such a member stayed in
  for the 20 s tried, and one with a zone-mate was out in 4.1 s. Two shrinks now slow a member with a zone-mate, under the same limits. A third
  slows one that is left alone, and asks everything but the second sidelining. The limit is real: that member's shards stay slow.

## The run on `f768d3e`

Seed 441 made 3,181,626 requests through 214 faults and changes, and destroyed 312 volumes. It held 54 checks, with no lost write or wrong answer. All 24 scripts of earlier faults passed.

One check broke: in 2 of the 4 cases of `paused-copies`, lost replicas weren't rebuilt during a pause. "Let repairs have the streams of copies that a pause holds" mended one cause, which the
director's model showed. We hadn't run `audit/run.py --only paused` on it, and there is evidently another. It hasn't been traced.

## The runs on `983b7f6`

Seed 4302 made 3,009,180 requests, destroyed 287 volumes, and held all 55 checks. Seed 4301 made 2,836,841, and held all but `room`. Neither had a lost write or a wrong answer.

`room` broke because its story was wrong. The drains waited and said why, but the logs then shortened, which made room, and both had ended before the story read `status`. Earlier they had also
fitted outright when the two clusters kept different hosts. The story now leaves less room and keeps the disks narrow, with no check changed, and a review by a model found it as strict. It held on
4 of 4 seeds, 4301 among them. The change may now be held before it starts, so the story no longer shows a running drain that stops at the reserve.

Of 100,000 simulator seeds from 45000000, three broke a check: [two on slow proofs](bugs/slow-proof-is-older-than-3-s.md), and [one on a follower that lagged](bugs/follower-misses-the-last-commit.md).

## The runs on `91919c92`

The audit failed at this commit. A model traced each failure, in release builds at load averages of 110 to 200 on 32 cores. None was a lost write or a wrong answer to a client.

| Seed, story | What broke | What the record showed | Outcome |
|---|---|---|---|
| 20270109, `main` | `converges`, and so `saved`, `serves`, `stages` and `exit-codes` | Two shards had one full replica and two stand-ins when every host rebooted, with that replica on a disk from before the epoch. They rightly waited, but the audit looked only for a wait of the coordinators. After `ebb recover` in the kept home, all 3,258 cases of `saved` held | Check replaced. [The message is misleading](bugs/status-denies-the-copy-that-recover-uses.md) |
| 20270109 and 31, `hand-overs`; 31, `main` | `only-a-delay` | Calls that repeated a redirected one, or whose keys had been used at the next gateway, were refused. The record of `main` had the same error, and wasn't judged case by case | Check replaced |
| 20270109, `main` | `only-a-delay` | Three connections' first transactions were on the slot of a watched key, in the long outage above | Check replaced |
| 20270109, `machines` | `only-a-delay`, `proxy-serves` | A machine that had been unplugged for 11 s handed its clients over. The audit knew of no reason for that on separate machines | Reason added |
| 20270109, `controllers` | The story stopped | Its search for a file met a folder that was being deleted | Story mended |
| 31, `hardware` | `exit-codes` | It flipped a table's bit 2 s after the creation, before there was one | The story waits for a table |
| 31, `controllers` | `proof`, `identity` | The ledger was dated 7.7 s early | [Ebb's bug](bugs/paused-controllers-set-the-time-back.md), fixed |
| 20270109 again, `splits` | `exit-codes` | `ebb up` exited 1 | [Ebb's bug](bugs/process-that-ends-fails-up.md), fixed |
| 20270109 again, `slow` | `slow-member` | A lossy member stayed in for 62 s. In just that minute the median write without it went from 13 ms to 160 to 510, as it did in other stories' clusters. With it, writes took 410 to 730. Ebb blames nobody in an overload | Nothing changed, so it can recur on a crowded machine |

### The checks that were replaced

| Check | It demanded | It demands |
|---|---|---|
| `needs-a-person` | No wait of the coordinators, unless the story said that one was due. Shards were left to `converges` | Every shard is writable within 60 s, or `status` gives the reason and the command, and the record shows that the old disk is no witness. After `ebb recover`, every other check applies. The 90 s of `ebb wait` now start from there, and not from the coordinators' return |
| `only-a-delay` | No early refusal, but for `proxy`'s | Also none without [its cause in the record](../audit/README.md#refusals-with-a-cause) |

`old-voter` has a new last scene, in which shards must wait and serve nothing. Before, a failover nearly always came ahead of the reboot.

The rule for the old gateway first counted a move from its reason. That left 14 refusals unexplained, of clients that had come from the next gateway a second earlier. A gateway counts
[from 2.75 s before](moving-clients-by-facts.md#what-is-left), in steps of 0.25 s, so the rule now allows 3 s.

### Fresh seeds

These are all the whole runs with fresh seeds. The checks caught 111 of 112 planted faults in one record. The other plant needed a connection that this run hadn't closed, and was caught once rewritten.

| Seed | Build | Requests | Volumes destroyed | Of 60 checks |
|---|---|---|---|---|
| 9101 | 91919c92 | 2,664,047 | 285 | All held |
| 9102 | 2a1b7a2e, with both fixes | 2,697,662 | 308 | **`auto-shards` broke.** After every pod was deleted, a member led no shard until 1.7 s after `ebb wait`. The manual doesn't promise that it would, so the check was loosened to 5 s. The same record then passed |
| 9103 | 2a1b7a2e | 2,673,148 | 303 | All held |
| 9104 | 2a1b7a2e | 3,259,552 | 318 | **`converges` broke,** in 1 of 172 cases: [`ebb wait` returned just before a sidelining](bugs/wait-returns-just-before-a-sidelining.md). That is open |

### A review of the replaced tests and checks

This is a review by a model that didn't write them. It read each diff beside the manual, and ran none of them. None newly excuses a lost write that wasn't announced, but most accept more than before.

| Change | Was the old one wrong? | As strict? |
|---|---|---|
| `a_watch_outlasts_its_gateway` (a0390472) | Yes. A change of primary aborts a watch, and `ebb wait` doesn't promise that primaries stay | Yes. Both transactions must end as before, and the reply to `WATCH` is checked too. It has three shards in place of four |
| `redis_cli_finds_the_biggest_key_and_every_figure_that_it_shows` (a0390472) | Yes. Nothing promises that `expires` changes with `DBSIZE` | **Weaker in time.** The figures are the same, but `expires` may lag for the rest of 120 s, where the cause explains about one |
| `a_whole_zone_returns_on_old_disks_while_everything_restarts` (0ea282fb) | Yes, by the general rule below | **Weaker on waiting,** and as strict on data. It demands the reason and a changed epoch, but not that the shard has a replica in the restored zone. It recovers at once, so a wait that would have ended by itself passes too |
| The simulator's twin (4771938c) | Yes. `ebb recover` "deletes only those keys" that no replica can read | Yes, outside that case, which it takes from the disks as well as the plan. A twin that outlives its key may have any earlier value |
| `needs-a-person` (2a1b7a2e) | Yes, by the general rule below | Stricter on the reason, the command and the shards that may wait, and one scene must wait. **Weaker in time:** up to 60 s for the shards come before the 90 s of `ebb wait`. The voters' wait is now excused in any story that shows its cause. It accepts [the misleading message](bugs/status-denies-the-copy-that-recover-uses.md) as a reason |
| `only-a-delay`, in a move (2a1b7a2e) | Yes. The manual lists both refusals | **Weaker, with cause,** and a little wider than the manual. At the old gateway, the other use of the keys may precede the refused call, and each connection has its own 4 s |
| `only-a-delay`, for a watch (2a1b7a2e) | Yes. The manual lets a lost watch stop a connection's first transaction | **Weaker than the manual.** Any error of a watcher counts as a lost watch, even `MOVED` in reply to `WATCH`, and the excuse never ends. A gateway that refused every new connection's first transaction on that slot would pass this check, though a retry must run after 5 s |
| `proxy-serves` and `stays-open`, in `machines` (2a1b7a2e) | Yes. An isolated gateway hands over "in 10 to 25 s" | **Weaker than the manual,** for that machine only. The excuse begins as it is unplugged, and nothing checks that 10 s passed |
| `auto-shards` (b8b0f6b5) | Yes. The manual doesn't promise that each member leads a shard | **Weaker,** by 5 s. That limit was chosen after the failure. One map must still show every member leading |
| The stories `hardware`, `controllers` and `maps` (2a1b7a2e) | Yes. Two raced with the cluster's files, and `maps` left a due wait unattended | Yes, but that `maps` now has the allowance of `needs-a-person`. In `hardware` the flips may come later in the resize |

The two verdicts on old disks rest on the rule that Ebb waits for a person where too little survives to prove the latest state.
The runbook now names a disk from before a failover as such a case, but that was added after both changes (6bcb061d).
