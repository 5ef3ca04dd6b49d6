# `ebb forget` didn't end the wait for a member that an old store lacked

**Found by** the simulator, seed 74004054 at `c94dfd8`.

**How it showed.** The store was put back to before a growth, a host was destroyed, and the power failed. A shard waited for its third replica, a new member on that host. `status` named `ebb forget`, which changed nothing.

**Cause.** The members to give up were taken from the store's volumes, and the store had none for this one.

**Fix.** They are taken from the coordinators' list, and so are the volumes that are set aside should the host return. It costs nothing.

**Still open.** A store that has no volume on the host, or no record of it, can't hold it as forgotten. `status` still names `ebb forget` then, but only `ebb recover --give-up` ends the wait.
`a_host_with_no_volume_in_the_store_cannot_stay_forgotten` is expected to fail.

**Test.** `a_forgotten_host_takes_with_it_the_members_that_an_old_store_does_not_know` in `crates/operator/tests/stories/hosts.rs`.
