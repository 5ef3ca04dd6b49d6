# A laptop that had seen a trial copy deposed the original's controllers

**Found by** an independent test of the core, by a model.

**How it showed.** An admin ran `ebb status` against a copy that was started with `--from-copy`, and later against the original. All five of the original's controllers set their logs aside.

**Cause.** The copy is the same installation in a higher lineage, and takes the same tokens. The laptop kept that lineage, and the controllers took an admin's word for it.

**Fix.** Only the installation's own machines are taken at their word. When an admin's machine names a later lineage, the controller asks the controllers that it names, and gives way only if one of them has that lineage.
The laptop can't tell an original from a group that was cut off, so it still follows no earlier lineage. Its error now says so, and `ebb connect` makes it forget what it has seen.

**Rejected.** Only forgetting at `ebb connect`: a trial at the original's address needs no new one. Ignoring laptops: one may be the only machine that knows the addresses of both groups.

**Cost.** An old group that only a laptop can reach goes on leading. The [keepers](../record-of-requests.md) still refuse its requests. Until an upgrade from 0.4.0 is finalized the shared token is still believed, since that release's agents have nothing else.

**Tests.** `a_laptop_that_knows_a_trials_lineage_costs_the_original_no_log`, and the script of this name.
Another script showed the shared token's case on a lone controller, and was [deleted](../scripts-that-run.md#scripts-for-040) with format 1.
It needed a home that began before 0.4.0: with the token of one that began on 0.4.0, the original kept its lead.
