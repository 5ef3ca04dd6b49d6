# A replica that is known to differ overwrites a damaged right one

**Found by** an independent test of differing replicas, by a model.

**How it shows.** One replica is named, and the other two each get a bad block. One of those ends with the wrong value, and the shard stays at one live copy.

**Cause.** By reading, `sound_holders` leaves out replicas with holes, so the odd one becomes the source. It also counts as a live copy, so the two don't mend each other.

**Open.** No fix has been tried. Both counts must change together, or the shard would only wait.

**Test.** The script of this name, which is expected to fail.
