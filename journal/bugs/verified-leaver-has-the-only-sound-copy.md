# The only sound copy is on a verified leaver that has no pod

**Found by** seed 9020712 of the simulator's default run, on 5c456df58.

**How it showed.** A shrink from 7 members to 4 never ended, and one shard's requests failed. `status` said "every copy that is up is damaged", and named `ebb recover db --dry-run`.

| Second | Event |
|---|---|
| 0.85 | Shard 1 has moved from members 1, 4 and 7 to 1, 3 and 5. |
| 1.23 | The leavers 4 and 7 are recorded as `verified`. |
| 1.27 | The shard's tables are damaged, and every process stops, before the coordinators have retired the leavers. |
| 2.41 | Every pod is deleted. Those of the leavers aren't recreated. |
| 8.7 to 13.5 | Six more rounds of damage hit the cluster. In the end 1, 3 and 5 can each read no part of the shard. |
| 89.6 | The run gives up. The sound copies are still on the disks of 4 and 7, since every proof for them was refused. |

**Cause.** `plan/src/pods.rs` gives no pod to a verified member. `advance_ledger` in `plan/src/step.rs` starts one again only if the coordinators no longer see it as drained or retired,
and damage doesn't change that. The primary would mend from a leaver, but asks only those that are up. So the removal waits for the mend, and the mend for the leavers.

**What it costs.** No acknowledged write is lost, and no answer is wrong. The faults are within the model, as two sound copies and the log after them survive, so convergence is broken.
The known issues had this for a *retired* member, for which the simulator runs `ebb recover` (`needs_salvage`). This seed shows that it begins a step earlier, at `verified`.

**Trials**, neither of which is in the tree:

- With `needs_salvage` counting verified members too, the run is the same up to 89.6 s. `ebb recover` then starts 4 and 7 and gives up no key, the shrink ends 1.5 s later, and every other check passes.
  That would only excuse the bug.
- With `needed` in `advance_ledger` also true of an unretired member while there is a `Hindrance::Damaged`, the seed passes with no person. That is weak evidence, since the storm takes another course from then on.

**Fix.** A leaver now [has a pod for as long as it has a volume](verified-leavers-stop-the-unaided-restart.md).

**Test.** `a_shard_is_mended_from_a_verified_leaver_whose_pod_was_deleted` in `crates/sim/tests/quick.rs`. That seed has since taken another course and passes either way, so `a_proved_or_retired_leaver_that_restarts_mends_what_all_replicas_have_lost` stages the mend.
