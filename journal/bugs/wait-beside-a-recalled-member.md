# `wait` said converged beside a member that was about to be sidelined

**Found by** the project's own audit and simulator. Both checks had then been given an exception for it.

**How it showed.** After a shrink, `wait` returned while a slow member was only recalled for the proofs, and its shards
then fell to two copies. A member could also be sidelined just after `wait`, on waits that were already over. Once, a
config restart began during a recall, and 18 shards fell to one live copy.

**Cause.** A member in the epochs counted as a full copy, though the leader knew that it would or might be left out.

**Fix.** The leader reports such a member as in doubt: while it is recalled, or while its waits stand out and its score
is past half the margin, from where waits that are over can carry it the rest of the way. A doubt keeps the cluster from
being converged, and holds restarts and splits. Proofs ignore it, since they are what a recall is for. The exceptions in
the guarantees, the audit and the simulator are gone.

**Cost.** `wait` returns later by the rest of a recall and by the member's emptying or recovery, or by up to a second
after a hiccup.

**Test.** `a_member_that_is_not_in_doubt_when_its_disk_recovers_is_never_sidelined`,
`nothing_converges_or_restarts_on_the_copies_of_a_member_that_is_only_recalled`, and `sim run --aftermath`, which passed
3,000 seeds without its exception.
