# `--if-generation` shrank a cluster to its file's old size

**Found by** a model's independent test of the operator's requests.

**How it showed.** An autoscaled cluster went from 9 members to 3, under its `min`, for a day.

**Cause.** One flag decided both whether a file may be old and whether it follows the autoscaler, and `--if-generation` cleared it. The same flag had a forced rollout ignore the size that its dry run showed.

**Fix.** Only `--force`, or an edit of the live object, means a size as it is. `--if-generation` only adds its condition.

**Cost.** A file that undoes a scale now needs `--force` with `--if-generation` too, as the manual always said.

**Tests.** `only_a_forced_file_goes_back_to_the_size_that_was_last_applied`, and `operator/if_generation_shrinks_an_autoscaled_cluster`.
