# Open: with an old store and old coordinators' disks, `ebb recover` asks for no `--give-up`

**Found by** a review of the journal, by a model. It is what [two](old-store-recovers-from-ghosts.md) [fixes](old-store-recovers-from-a-replaced-member.md) left.

**How it shows.** Every member moves to new hosts, which then go away. The store is put back from before the move, and the old members return, with no trace of their successors.
The command goes on from their data. The newer folders are set aside when they turn up.

**Cause.** Voters can't change unless most of the old ones log that, and the command waits for anyone whom the best log names. So this takes most of the coordinators' disks rolled back as well as the store.
Everything in reach is then, byte for byte, what a power cut before the move would have left.

**Why it stays.** No rule can treat those two cases differently. The one rule that covers both asks for `--give-up unknown` whenever the orchestrator hasn't heard a leader since it started.
That is so after every power cut, so people would give the flag each time, and it would stop warning them where it does now.

**The attempt.** We built that rule: two lines in `Plan::having_heard`. This test then passed, with the orchestrator's others, and so did 11 of 12 scripts that recover a cluster. Those add the flags whenever a refusal asks.
In the twelfth, `dead_disk_after_a_power_cut_has_no_advice`, nothing is old, and the very command that `status` prints was refused. Any script that follows the runbook of 0.4.0 after a power cut would be too.
It would also have to vouch, with `--switched-off`, for machines that don't exist.

Nor does the rule close the case. If all the old disks are sound, the cluster starts on them with no command at all, as it must after [a plain power cut](three-snapshots-of-the-last-moment.md).
So we took it out again. The dry run already says that an old disk can cost writes, and the command needs `--accept-data-loss`.

**Test.** `an_old_store_beside_old_coordinators_needs_unknown_members_given_up`, which is expected to fail.
