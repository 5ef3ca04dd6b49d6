# After `ebb forget`, a third replica that returned lost its copy

Found by an independent test of recovery, by a model. The fix for [two old disks](two-old-disks.md) caused it.

**How it showed.** Two replicas went on from old disks once the third's host was forgotten. The host returned while its member was still being removed, and the only copy of
the later writes was overwritten, though the command had said that it would be set aside.

**Cause.** Only the volume was kept. A member sets a copy aside when it meets an epoch of a later era, and the epoch that went on without it was an ordinary one.

**Fix.** While a replica of the active epoch is given up, the shard's next epoch begins an era, as a recovery's does. A proposal that is already waiting is numbered anew in
the same commit that gives the replica up, so none can go on in the old era.

**Cost.** Other copies of such a shard from before the new era are set aside too, and not deleted, so they take room until a person removes them.

**Tests.** `a_third_that_returns_after_it_was_given_up_sets_its_copy_aside` in the director's model, and `regressions/loss/forgotten_third_loses_its_copy.py`.
