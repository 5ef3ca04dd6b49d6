# A death as a shrink ended stopped all writes

**Found by** an independent test of the known bugs, by a model.

**How it showed.** Five members shrank to three, and a zone's only member died just after the first proof. Its replacement got no replicas, and 8 of 8 shards refused writes until `ebb forget`.

**Cause.** Proved leavers kept their weight among the noters, though their notes no longer counted. So the next noters were never seated, and a newcomer joins no epoch until then.

**Fix.** A leaver passes no proof while it is a noter. Beside a zone of one noter, it stays one until it is drained.

**Cost.** A proof may wait for a sweep and two commits.

**Test.** The script `death_as_a_shrink_ends_stops_writes`.
