# Planning, through crashes

## The question

Each feature of [planning](../docs/planning.md) must work on a running cluster, and go on rightly after every pod and the orchestrator are killed. A model that built none of them tried that from the manual, with a debug build
of 72305d66, at a load of 120 to 290 on 32 cores. A *kill* below is `ebb chaos kill all` and then `ebb up`. Two clients wrote throughout, except in the trial of load. Every write read back, and no read was stale.

## What was seen

| Feature | What was done | What happened |
|---|---|---|
| Headroom | Ten members on disks of 300 MiB were asked to go to 7, before and just after a kill, by `ebb` and `kubectl` | Each was refused, and named 8. `headroom: none` let it through a kill. With the default back and more data, `status` warned before and after another, and a growth was accepted |
| `ebb plan` | The same cluster, and one under `ebb bench` | It gave 8, limited by `headroom`, before and after a kill, and so did `kubectl get --raw`. The peak outlasted two kills |
| Windows | A rollout of two clusters, with a window in `Asia/Tokyo` that opened in 49 s, and a kill meanwhile | Nothing moved until 58 ms after it opened. The time left was right to about a second |
| Objectives | `maxP99: 1us` by `kubectl`, with a kill in the hold and another at the floor | It slowed, held, went on at the floor after 21 s and warned. With `--max-p99 10s` it returned to full speed |
| Holds | A hold of 30 s, and one of an hour that was cancelled, each through kills | The first ended on time, and its proofs came afterwards. The cancel kept all three leavers |
| History and undo | `ebb undo rollout-1`, and an undo by `kubectl annotate`, each with a kill before and after | Both ended. The rollout's three hosts came back, each with a new member of both clusters |
| Balance by cost | `hot_tags_stay_on_one_member`, as it is and with a kill for its deletion of pods | The first shard moved after 88 and 89 s, and the busiest member ended with 4 of 12 in both |
| Host pools | A growth, a new selector and its undo, each with a kill | Members ran only on matching hosts. A selector or a label that left a zone without one was refused |
| Autoscaling | A `min` above the size, a kill, a lower `min`, and a person's size | It grew in 3 s, and the old file still applied. It didn't shrink, and `ebb plan` gave the right reason each time |

Bad windows, objectives, holds, bounds and labels were each refused by name. `reconfigure/planning.rs`, which wasn't run here, takes windows, objectives, holds, undo and autoscaling through kills in every run of the tests.

Four scripts first showed the lack of planning. `plan_names_other_coordinators`, `suggested_size_cannot_rebuild_a_zone` and `updated_file_cannot_scale_back` passed.
`large_disk_takes_most_writes` met its own check in three runs, with 25 or 26 shards against a median of 26. But it failed twice, since its starved client couldn't read 1.1 GB back in the 12 s that every script gets.
The third run was of a copy with more time, and every key was right.

## What was wrong

- **Just after a restart, a shrink wasn't refused for load.** The stored figure was scaled by the latest requests a second, which the outage had lowered. A dry run that had foreseen 10% foresaw 3% two seconds after a kill.
  `no_restart_lets_one_through` missed it, since its model keeps the rate. It is [mended](#an-outage-isnt-low-use).
- The time left counts no hold. A rollout said "under a second to go" for all 30 s of one.
- A second after a kill, an undo's plan had 0 B to move, where 9 MiB had to.

## An outage isn't low use

There were three causes, and we had guessed two. A new leader's rate starts near zero, and scaled the stored figure. The meter stores the least of three samples, so one from before the clients were back erased the figure.
And while no leader answered, the planner had no load at all, which the model showed once its test asked at every step.

Now a fall counts only once the cluster has been seen serving: every shard is writable, this leader has seen most members up for 5 s, and a gateway serves it, in four reviews in a row. Until then the stored figure stands, and can only rise.
The count is in the orchestrator's memory, and starts at zero, so no format changed. These were reasoned about, and not built:

| Option | Why not |
|---|---|
| Only the members' time up, in the planner | Members can be up long before their shards or gateways serve |
| Only the count of reviews | Every pod can restart between two reviews |
| Taking no samples until it serves | An overload that makes members flap would never be measured |
| Holding a new cluster's first load too | A shrink just after loading its data would be refused |
| Remembering the last rate before the outage | That rate may be from the outage's first second |

Debug builds were then tried on a saturated machine. Six members each had one processor, by `taskset`, under `ebb bench --mix set=1 --value-size 32KiB --clients 64 --pipeline 12`. They and the bench needed a raised priority, since members otherwise
got under half of a processor. A loop asked for dry runs of a shrink to 3. Each column is one run:

| | Before the change | After it |
|---|---|---|
| Before any fault | Refused, at 103% | Refused, at 134% |
| After `ebb delete pods --all` | 20 of 104 accepted, in 15 s | 0 of 210, in 30 s |
| After a kill | 6 of 110 accepted, in 15 s | 0 of 217, in 30 s |
| After the bench ended | | Accepted in 0.6 s |
| 9 s later, with every pod deleted | | 20 of 20 accepted |

The first run was so near the limit that noise may explain some of its acceptances. In each loop one had no load at all. In the second run the figure stood still for 20 s after each fault.
With `autoscale`, those six members peaked at 73% and rightly stayed six. Three members grew to four, "limited by load".

Two gaps remain. A load that ends in the few seconds before an outage is still on record, and counts until the cluster has served again: after a kill, nothing else knows that it ended. And gateways that all restart so quickly that no review misses them aren't
seen as an outage.

## What wasn't seen

A shrink after a day of low use has run only on the model.
