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

- **Just after a restart, a shrink isn't refused for load.** The stored figure is scaled by the latest requests a second, which the outage has lowered. A dry run that had foreseen 10% foresaw 3% two seconds after a kill.
  `no_restart_lets_one_through` missed it, since its model keeps the rate. Its twin, with a rate of zero, is expected to fail. The warning about the peak doesn't depend on that rate.
- The time left counts no hold. A rollout said "under a second to go" for all 30 s of one.
- A second after a kill, an undo's plan had 0 B to move, where 9 MiB had to.

## What wasn't seen

No member got enough of a processor to be overloaded: the load reached 6%, and two further tries got no figure. So a refusal for load and a growth for load have still run only on the model. So has a shrink after a day of low use.
