# Two scales with one precondition both succeeded

**Found by** an independent test of clients and `kubectl`, by a model.

**How it showed.** Of several `kubectl scale --current-replicas N` at once, two succeeded.

**Cause.** The server checked the object's version, and then sent the core a command with no condition.

**Fix.** The command carries the generation that was checked, as `apply` does.

**Cost.** None.

**Tests.** `of_two_scales_that_read_one_generation_only_the_first_is_accepted`, and the script of this name.
