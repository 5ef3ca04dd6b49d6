# Sound replicas can't mend a later copy of a damaged one

**Found by** an independent test of the fixes to mending, by a model. **It is open.**

**How it shows.** Two replicas are away, a bit flips on the third, and a new member takes a copy with the hole and comes to lead. When the two return, the key still
gives `ERR`, and the cluster doesn't converge.

**Cause**, from reading. A former holder catches up only from the primary, whose log now begins too late. The holders rightly refuse its files. The choice of a primary
doesn't prefer the damaged replica whose log reaches back to them, and a stand-in's log isn't used.

**Test.** The script of this name, which is expected to fail.
