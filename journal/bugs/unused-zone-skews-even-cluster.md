# A host in an unused zone skewed an even cluster

**Found by** an independent test of the operator, by a model.

**How it showed.** A cluster of 6 with no `zones` was scaled to 10 and then 30 after a host had joined in a sixth zone.
Zone a got 10 members, and the others 5.

**Cause.** The layout was no longer the default, so it was written into the spec, and the old rounding (2,1,1,1,1) was
remembered as a person's wish.

**Fix.** A spec without `zones` is remembered as even over the zones in use, also when only a cap or a volume size
changes.

**Cost.** None.

**Test.** `a_host_in_an_unused_zone_leaves_an_even_cluster_even`.
