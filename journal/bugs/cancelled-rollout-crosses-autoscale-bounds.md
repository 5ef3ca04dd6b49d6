# A cancelled rollout stored bounds that killed the orchestrator

**Found by** a model's independent test of the operator's requests.

**How it showed.** A rollout raised `autoscale.max` from 7 to 12, a person raised `min` to 8, and the rollout was cancelled. The store had `{min: 8, max: 7}`, and the orchestrator panicked within 4 s of every start.

**Cause.** The cancel merged the two bounds separately. `apply` and `scale` validated their specs, and a cancel or an undo didn't. `clamp` panics on crossed bounds.

**Fix.** Admission validates every spec that differs from the stored one, and `accept` asserts it. The bounds merge as one key, and a cancel keeps them, or the size, if a later key depends on them. A spec that is already stored stops only the autoscaler, and `status`, `plan` and `AutoscaleFailed` name its fault.

**Cost.** The assertion covers requests and not every transaction, since the keepers may hand back what 0.6.0 stored. A mended spec can't be cancelled back to the invalid one.

**Tests.** `a_cancel_keeps_later_bounds_whole_and_the_size_that_they_need`, `crossed_bounds_in_the_store_are_named_and_can_be_mended`, `no_request_panics_or_leaves_an_invalid_spec`, `operator/cancelled_rollout_crosses_autoscale_bounds`, and `operator/stored_crossed_bounds_kill_the_orchestrator`, whose store 0.6.0 writes.
