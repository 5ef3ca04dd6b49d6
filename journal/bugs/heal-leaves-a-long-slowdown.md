# `chaos heal` didn't end a long `chaos slow`

**Found by** an independent test, by a model.

**How it showed.** After `chaos slow` by hours and then `chaos heal`, the member stayed stuck.

**Cause.** The sync or the packet that had met the delay slept for all of it.

**Fix.** Both sleep in steps, and look at the delay again after each.

**Cost.** None.

**Test.** `healing_ends_a_slowdown_of_any_length`.
