# A change of controller held removals beside three dead hosts

**Found by** an independent test of the fixes to the operator, by a model.

**How it showed.** With one host down in each of three zones, the leading controller was killed. Every leaver then stayed at `drained`.

**Cause.** The new wait for hosts that may know of a later request didn't ask whether the store could be old at all. It was never released.

**Fix.** It doesn't apply after a failover, whose store is current.

**Cost.** None. After a real restart the wait still stands, until one of those zones is back or its hosts are forgotten.

**Test.** The script of this name, which failed before this fix.
