# A gateway kept dialling a path that lost large packets

**Found by** an independent test of stress and grey failures, by a model.

**How it showed.** With packets of over 1,450 bytes lost on the way to one member, 14 of 40 writes of 2 kB failed in every round, while `status` said converged.

**Cause.** Handshakes are small, so each dial succeeded, and the new connection fell silent as the last had.

**Fix.** After a connection ends in silence, [the next ones use small packets](../dead-links.md). Now only the first round fails.

**Test.** `large_packets_lost_get_no_detour`, and `a_path_that_loses_large_packets_carries_the_next_connection_both_ways` in `net`.

**Cost.** A paused peer also leads to small packets. Their effect on throughput wasn't measured. While the fault lasts, a connection that is made over ten minutes after the last silence fails once more.
