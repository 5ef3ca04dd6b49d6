# A replacement that was slow to start was replaced too

**Found by** repeated runs of the tests on a crowded machine, by a model.

**How it showed.** In `a_dead_member_is_replaced_and_so_are_those_of_a_forgotten_host`, the replacement was replaced too. Nothing was lost.

**Cause.** The test sets `replaceAfter: 3s`, and the new member took longer than that to come up. Creating the cluster had taken 19 s, where it usually takes one.

**A wrong guess.** We first held that Ebb had done what the spec asked. But where every start takes longer than `replaceAfter`, each replacement is replaced in its turn, and the cluster never converges.

**Reproducing it.** Busy loops alone didn't show it in five runs, on one or two cores shared with 10 to 50 loops. The loops ended early in three of them. One new member took 3.9 s to reach the coordinators, and just escaped. With 5 loops on one core, and the new member's process paused for 8 s as it started, the test failed in the same way at the first try.

**Fix.** A member that has never reached the coordinators gets at least 30 s, unless its process has ended or its host isn't ready. Doubling the wait at each replacement would also converge, but would still waste the first. The default of 5 minutes is unaffected. The test is unchanged.

**Test.** `a_replacement_that_takes_longer_than_replace_after_to_start_is_not_replaced_in_its_turn`, among the operator's stories.

**What remains.** A member that has been up, and is then silent for `replaceAfter`, is replaced as the spec asks. The test's second spec also leaves out `shards`, so it splits 16 shards into 128 under load. With 50 loops on two cores, one run spent its two minutes on that.
