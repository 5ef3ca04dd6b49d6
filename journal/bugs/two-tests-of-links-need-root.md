# Two tests of links failed without root

**Found by** a run of the tests from a fresh clone, without root, by a model.

**Cause.** They lose packets by a socket filter, which that kernel refused to an ordinary user.

**Fix.** They are skipped by name without root. The product is unchanged.
