# A returning member deleted the last sound copy

**Found by** an independent test of disks and storage, by a model.

**How it showed.** After a restart that two replicas did not survive, a former holder freed its copy, and `ebb recover` then deleted a key.

**Cause.** The record of the shard lists three full replicas until the dead are noticed.

**Fix.** A member frees a copy or fragments only once each of those processes has said, within 3 s of the others, that its copy is sound. The question is a seal of the active
epoch, which the release before answers too. The guard `FencedDrop` covers this and the fence, since either hides the lack of the other.

**Cost.** One round trip. A member that is cut off from a replica keeps its copy meanwhile.

**Test.** `a_returning_member_keeps_its_copy_until_all_three_replicas_say_that_theirs_are_sound`, and the script of this name.
