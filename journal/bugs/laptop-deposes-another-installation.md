# One installation's lineage deposed another's controllers

**Found by** an independent test of the fixes to recovery, by a model.

**How it showed.** A home that had been used with a recovered installation was connected to a healthy one. One `ebb status` made all three of its controllers set their logs aside.

**Cause.** The fix for lineages had clients keep the highest that they had seen, in a file that didn't say whose it was. It was never released.

**Fix.** The file names the installation, by a hash of its token, and a lineage counts only for that one.

**Cost.** None.

**Test.** `a_lineage_only_rises_and_counts_only_for_the_installation_that_it_is_from`, and the script of this name, which failed before this fix.
