# The judge of stalls held only for some seeds

**Found by** a review of loosened tests, by a model.

**How it showed.** Over seeds 1 to 40 of the director's model, a sound member was sidelined amid stalls all over the network in 12, mostly within the first 13 s. Lossy members took over 20 s to be found in 9.

**Cause.** A member was blamed once its links were slow 2.5 times as often as the median member's, however few stalls that rested on.

**Fix, for the false blame.** Its count of stalls must also be four standard deviations above what the other links lead one to expect. Those of its zone, and of the worst other member, are left out of that. A member with no quick link needs no such test.

| Rule | Seeds of 40 with false blame | With a lossy member that served for too long |
|---|---|---|
| Before | 12 | 9 |
| No stall scores until the count is significant | Not recorded | Nearly all |
| Stalls score as before, and the verdict needs three deviations | 1 | 9 |
| **The same with four** | 0 | 9, the same ones |
| The same with five | 0 | 10 |
| Four, and a third of the score's margin | Not run | 6: one late, and five that broke the check which follows |

The sweep didn't yet leave the zone out. The final rule gave the same figures as its row.

**Open: a lossy member can take over 20 s to be found.** In those seeds it has had only five to ten stalls by then, and its score is under the margin. The last row lowered that, and mostly moved the failure.
It would also bring the margin below a hiccup of 2 s, which is what it is for. No rule holds for every seed, since the stalls are random and some seeds have none in 20 s.

**Cost.** None was measured in the model. On a network that loses packets all over, a member that is only somewhat worse stays in service for longer.

**Tests.** `nobody_is_blamed_for_the_first_stalls_whatever_the_seed`. `stalls_are_judged_rightly_for_any_seed` is still expected to fail, for its other half.
