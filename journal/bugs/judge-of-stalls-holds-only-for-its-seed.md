# The judge of stalls holds only for some seeds

**Found by** a review of loosened tests, by a model.

**How it shows.** Over seeds 1 to 40 of the director's model, a sound member was sidelined amid stalls all over the network in 12, mostly within the first 13 s. Lossy members took over 20 s to be found in 9.

**Cause.** By reading: a member is blamed once its links are slow 2.5 times as often as the median member's, however few stalls that rests on.

**Open.** A test of significance would end the false blame. By arithmetic it would also need four times as many stalls to find a lossy member among five, and the second test is too slow already. It wasn't built.

**Test.** `stalls_are_judged_rightly_for_any_seed`, which is expected to fail.
