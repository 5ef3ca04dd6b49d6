# A new drain rate drops waiting clusters from a rollout

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** `ebb scale --all --drain-rate` ended a fleet's shrink with two of three clusters unshrunk.

**Cause.** Any scale wrote `spec.zones` if the layout wasn't even over all zones, and the rollout took that for a new size.

**Fix.** A scale that leaves the layout alone leaves that key alone.

**Cost.** None.

**Test.** `a_scale_without_a_size_leaves_the_zones_key_alone`, and the script `drain_rate_drops_a_waiting_shrink`.
