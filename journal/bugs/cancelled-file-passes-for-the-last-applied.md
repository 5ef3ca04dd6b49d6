# A cancelled file passed for the one last applied

**Found by** the simulator, with `--sizes` and seed 1799610168.

**How it showed.** Under `autoscale`, a cluster of 9 got a file with 12, then a scale to 5, and then a cancel of both. The file was applied again, exited 0, and left it at 9.

**Cause.** A cancel [brings back the list of replaced specs](cancelled-file-lets-an-old-file-shrink.md), whose first is the one last applied. That list had been empty, so the cancelled file, which the scale had replaced, became its first.

**Fix.** In place of an empty list, the operation keeps the spec that it found. The file is now refused, as one with a size that the cluster has had since.

**Test.** `a_file_that_was_cancelled_with_a_later_scale_is_not_ignored_as_the_one_last_applied`, and that seed.
