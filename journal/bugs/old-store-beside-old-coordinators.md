# With an old store and old coordinators' disks, `ebb recover` asked for no `--give-up`

**Found by** a review of the journal, by a model. It is what [two](old-store-recovers-from-ghosts.md) [fixes](old-store-recovers-from-a-replaced-member.md) left.

**How it showed.** Every member moved to other machines, which were then late after a power cut. The first machines booted from snapshots from before the move, with the store, and one volume was spoilt.
`status` said that `ebb recover` would lose nothing unless a disk was old. The command needed no flag, and 217 of 1,048 keys were wrong afterwards.

**Cause.** Voters can't change unless most of the old ones log that. So the command took most of the voters' logs as proof that the store named every member. Those logs can go back with the store.

**Fix.** They prove that only once every host that the store knows of has rejoined, or was forgotten. Until then the command is refused, names those hosts, and asks for `--give-up unknown`.
A host with a silent member is given up with that member, as before. An orchestrator that has heard a leader since it started needs none of this. `status` promises nothing meanwhile, and where it prints a whole `ebb recover`, it puts the `ebb forget` first.

**Cost.** After a power cut, a dead host with no member of the cluster must be forgotten or given up before a lost quorum is restarted.

**The attempt that failed.** We first asked for `--give-up unknown` whenever the orchestrator hadn't heard a leader since it started. That is so after every power cut.
In `dead_disk_after_a_power_cut_has_no_advice` nothing is old and every host is back, and the very command that `status` prints was refused. So would the command in the runbook of 0.4.0 be.
A person would have had to vouch, with `--switched-off`, for machines that don't exist.

**What is impossible.** The fault model leaves this out. The newer members' hosts may have joined after the snapshots, so that no disk in reach has heard of them. Ebb can't tell these two histories apart:

1. The power fails at time T, and every machine boots.
2. Every machine is snapshotted at T. New hosts join, and take all the members. The power fails, the first machines boot from the snapshots, and the new ones stay away.

It can't wait in both, since in the first there is nobody to wait for. To refuse in both is the attempt above: the flag is then due every time, and tells the person nothing that `--accept-data-loss` doesn't.
Nor would it close the case, since with sound snapshots the cluster starts with no command at all, as it must after [a plain power cut](three-snapshots-of-the-last-moment.md).

**Tests.** `a_host_that_has_yet_to_rejoin_is_awaited_though_most_coordinators_show_their_logs`, and the script `old_store_beside_old_coordinators`.
`with_every_known_host_back_a_recovery_needs_nobody_given_up_and_promises_nothing_of_old_disks` has the bytes of both histories. The command must go on, and must say that an old or lost disk may cost writes.
