# After `ebb recover`, a copy came for ever from the member that was given up

**Found by** the simulator, on seed 43030197 at 52810b0.

**How it showed.** A member was given up while it was a copy's source, and came back after the recovery. The shard stayed read-only, since its third copy never connected.

**Cause.** The order outlived the recovery. Its source sent the history that had been given up, the primary called for the files again, and each pass counted as progress.

**Fix.** A recovery withdraws the shard's copy orders, and new ones are made from its new replicas. A copy that was under way starts again.

**Test.** `no_copy_goes_on_from_a_member_whose_history_a_recovery_gave_up` in the director's model.
