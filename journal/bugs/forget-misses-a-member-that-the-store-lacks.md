# `ebb forget` didn't end the wait for a member that an old store lacked

**Found by** the simulator, seed 74004054 at `c94dfd8`.

**How it showed.** The store was put back to before a growth, a host was destroyed, and the power failed. A shard waited for its third replica, a new member on that host. `status` named `ebb forget`, which changed nothing.

**Cause.** The members to give up were taken from the store's volumes, and the store had none for this one.

**Fix.** They are taken from the coordinators' list, and so are the volumes that are set aside should the host return. It costs nothing.

**Later.** A store with no volume on the host couldn't hold it as forgotten. It now takes the host and its volumes from [the record of requests](../record-of-requests.md)
(`a_host_that_never_joined_a_lost_store_can_be_forgotten`).

**Test.** `a_forgotten_host_takes_with_it_the_members_that_an_old_store_does_not_know` in `crates/operator/tests/stories/hosts.rs`.
