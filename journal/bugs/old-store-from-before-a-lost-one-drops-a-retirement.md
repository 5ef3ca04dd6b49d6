# A backup from before a lost store dropped an empty host's retirement

**Found by** an independent test of the fixes to retirement, by a model.

**How it showed.** A host was retired after the store had been lost. When an older backup was then put back, the host was no longer retiring.

**Cause.** The backup had an entry for the host under its first uid, so the labels' later entry under its second was passed over. And the store in between had dropped the first entry, so nothing
showed which was the later.

**Fix.** An entry stays while a host has its name, so the next request continues its history. An entry under the host's own uid yields to one for its name whose history includes it. A request that was made of the backup still stands.

**What failed.** The second half alone. The core's test held, since its cluster still counted as adopted and so dropped no entry, but the script didn't.

**Cost.** None.

**What is left.** If the host was away after the lost store while another was asked something, its first entry is dropped as before.

**Tests.** `a_store_from_before_a_lost_one_takes_the_later_request_about_an_empty_host`, and the script of this name.
