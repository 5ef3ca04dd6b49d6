# A release that crashes slowly stays

**Found by** an independent test of upgrades, by a model.

**How it showed.** Members that all aborted every 31 s brought no rollback.

**Cause.** Only crashes within 30 s of each other counted.

**Fix.** A pod counts its crashes for as long as it runs the release. Three regular kills in a row count too, as the kernel's do. Daemons on trial turn segmentation faults and their kin into aborts, which they already count.

**Cost.** A person who keeps killing members in two zones rolls an unfinalized upgrade back. Daemons that the kernel kills [came later](release-whose-daemons-are-killed-stays.md).

**Test.** The script `release_that_crashes_slowly_stays`.
