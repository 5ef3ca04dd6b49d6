# A test of `replaceAfter` failed once on a starved machine

**Found by** repeated runs of the tests on a crowded machine, by a model.

**How it showed.** In `a_dead_member_is_replaced_and_so_are_those_of_a_forgotten_host`, the replacement was replaced too. Nothing was lost.

**Cause.** The test sets `replaceAfter: 3s`, and the new member took longer than that to come up. Creating the cluster had taken 19 s, where it usually takes one. Ebb did what the spec asked.

**Not changed.** A longer limit would loosen the test, so it can recur under such a load.
