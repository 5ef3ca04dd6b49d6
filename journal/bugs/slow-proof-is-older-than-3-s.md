# On slow disks a folder went on a proof that the simulator held too old

**Found by** the simulator, on seeds 45058725 and 45098875 of 100,000 at 983b7f6.

**How it showed.** Syncs took 0.5 to 1.6 s, and a leaver's host was cut off until about 3 s after the volume was destroyed. Its folder then went on a proof that was 3 to 3.5 s old in one
seed, and 4 to 5 s in the other. Three other zones had the data, and their holders had answered since the folder was moved aside.

**Cause.** The guarantee gives a slow proof more time, up to 28 s, or such removals would never end. The simulator's check held every proof to 3 s.

**Options.** Taking the allowance back stops removals on slow disks for good. Dropping the age, since safety comes from the order of the steps, weakens a promise.

**Fix.** The product is as it was, and the check now states the guarantee. It times each proof itself, from the ticket until the operator has the answer, and allows the
coordinators' claim only that far. A proof of under half a second is still held to 3 s, and a request that is held up afterwards earns nothing. A folder's deletion must now also follow a nonce from after the exclusion.

**Review.** That check cut a false claim down in silence, so it failed only on a seed that also held the deletion up. Now the claim itself fails the run. The manual said that extra
time begins when a proof takes "about 3 s", but since the fourth release it has begun at a round of half a second, if some member also takes a third of a second to sync.
Starting later isn't open to us: a deletion takes up to four rounds, so rounds of 1 s could never end one. The manual now gives the formula.

**Tests.** `only_a_slow_proof_lasts_over_3_s_and_only_for_its_own_leavers`, and the guards `Ticket` and `LateDeletionNeedsProof`, whose absence the check still notices.

**What that left.** A folder could go on a proof of up to 31 s. The roll call after it asked only whether the members were up, and could itself be nearly as old.

**An unfinished attempt.** `may_delete` was made to ignore the grace, so that the ledger records the destruction but the folder stays. That kept the folder in this test, and two simulator
tests of slow disks held. It was not kept: where no proof fits in 3 s, each refusal should ask for another proof without end, and it was run neither on the two seeds above nor on real slow disks.

**The fix.** A sync of 2 s can't be made fresher, but what it showed can be confirmed without one. Each member already listed its full, sound replicas when it answered a roll call, and the leader
threw that away. It now counts them. Once a ticket is 3 s old, its folder goes only if a roll call that was asked for in the last 3 s finds 3 such replicas of every shard. Otherwise the folder moves back, and waits for a new proof.

So the last check before a folder goes is under 3 s old on any disk. The simulator demands that again, of each shard, from the nonces and answers that it saw itself. It now counts up to the orchestrator's last consent,
which is later than the move that it used to count to. The nonce of a slow proof may still be 31 s old, and so may the ticket on which the ledger says `destroyed`, which `ebb recover` can take back while the folder stays.

**Cost.** After a slow proof, a folder waits while any shard is short of a replica, even one that the leaver never held, or while roll calls take over 3 s. It also waits while the coordinators' leader runs 0.4.0, which counts none. No format changes.

**Tests.** `no_folder_goes_on_a_slow_proof_that_is_over_3_s_old`, `a_slow_proof_counts_once_a_roll_call_of_the_last_3_s_has_found_every_replica` and `a_roll_call_counts_the_replicas_that_are_still_sound`.
`slow_disks_block_every_removal` still ends. A simulated story with every disk at 0.5 to 2 s was dropped: in 7 of 8 seeds it never got as far as a destruction, probably because the simulator's own calls don't wait longer for slow disks.
