# A returning member freed the last sound copy beside three damaged replicas

**Found by** a model, as a lead that it couldn't confirm. A script then showed it.

**How it showed.** A member was away, and its replica was rebuilt elsewhere. One block went bad on all three replicas. The member returned and freed its copy, and `ebb recover` later deleted the key.
It held if a client had read the block first, even if the three restarted as the member returned.

**Cause.** In [the roll call](returning-member-drops-its-copy-by-an-old-map.md), a replica called its copy sound if it knew of no damage.

**Fix.** Before a full copy is freed, each replica reads its own back from the device, as it does for a proof. A reading counts for as long as a proof's does, which is half an hour for all but the largest members.
The source of a move is excepted, since its receiver has just checked every byte. So a growth reads nothing more.

**Cost.** A member that returns after its replicas were rebuilt has them all read back. Until that ends it keeps its old copies, and can't stand in for those shards. The question is new, so it waits for `--finalize`.

**Tests.** The case `unread` of `a_returning_member_keeps_its_copy_until_all_three_replicas_say_that_theirs_are_sound`, and the script of this name.
