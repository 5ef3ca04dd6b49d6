# A cancelled file passed for the one last applied

**Found by** the simulator, with `--sizes` and seed 1799610168.

**How it showed.** Under `autoscale`, a cluster of 9 got a file with 12, then a scale to 5, and then a cancel of both. The file was applied again, exited 0, and left it at 9.

**Cause.** A cancel [brings back the list of replaced specs](cancelled-file-lets-an-old-file-shrink.md), whose first is the one last applied. That list had been empty, so the cancelled file, which the scale had replaced, became its first.

**Fix.** A change keeps the list as it begins, or the spec if the list is empty. The file is now carried out, or refused as one with a size that the cluster has had since.

**A wrong guess.** The first fix kept the list only when a file emptied it. Seed 1799621131 showed that a file which changes nothing empties it too, without joining the change.

**Test.** `a_file_that_was_cancelled_with_other_requests_is_not_ignored_as_the_one_last_applied`, and those seeds.
