# An edit of `zones` let the unchanged file shrink a cluster

**Found by** a model's independent test of the fixes for old files. 0.6.0 has it too.

**How it showed.** After a `kubectl patch` of `zones` and a scale to 9, the first file took the cluster back to 4 members.

**Cause.** The record of the last applied size took over the edit's zones, and no longer matched the file.

**Fix.** Any edit of the members or zones counts as a scale, with or without `autoscale`.

**Cost.** A file that would undo such an edit needs `--force`.

**Tests.** `an_old_file_shrinks_nothing_after_an_edit_of_the_zones_or_a_cancelled_file`, and `operator/edit_of_zones_lets_an_old_file_shrink`.
