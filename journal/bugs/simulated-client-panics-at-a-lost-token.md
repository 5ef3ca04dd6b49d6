# The simulator's client panicked at a token that a recovery may have lost

**Found by** CI, in seed 8 of `a_token_counts_once_within_its_window`.

**Cause.** After a salvage has lost a slot's tokens, a new token reads as an empty reply, which `ONCE` turns into an error. The simulator's own command read a number from it.

**Fix.** It counts nothing then, as `ONCE` does. The seeds and the checks are unchanged.
