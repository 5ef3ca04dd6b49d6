# A backup from before a lost store drops an empty host's retirement

**Found by** an independent test of the fixes to retirement, by a model. **It is open.**

**How it showed.** A host was retired after the store had been lost. When an older backup was then put back, the host was no longer retiring.

**Cause,** from reading. The backup has an entry for the host under its first uid, so the labels' later entry under its second is passed over. No fix was tried.

**Test.** The script of this name, which is expected to fail.
