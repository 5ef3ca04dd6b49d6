# Under `autoscale`, a file's new size was ignored

**Found by** a model's independent test of the operator's requests.

**How it showed.** A cluster was applied with 6 members, and later had 12 and 9. A file with 12 exited 0, and changed nothing.

**Cause.** Any of the last eight sizes passed for the one last applied. The converse showed too: a cancelled scale to the file's size, or a `kubectl patch` of the size, made Ebb forget what was last applied, and the unchanged file then shrank the cluster.

**Fix.** Only the first of `scaled_away` counts, and it keeps its place. A key follows a cancel only if no scale has ever replaced it. An edit of the size counts as a scale.

**Cost.** A file with a size that the cluster has had since is refused, as it is without `autoscale`.

**Tests.** `a_file_with_a_new_size_is_carried_out_or_refused_and_its_old_size_never_comes_back`, and `operator/autoscale_ignores_a_files_new_size`.
