# The autoscaler waited for changes that couldn't end

**Found by** models' independent tests of the operator's requests and tools.

**How it showed.** Writes got `OOM` for minutes beside idle hosts, with no warning: during the autoscaler's own growth, during a person's 24 h hold, and during its own held shrink once anybody had asked for anything.

**Cause.** Any open change held it, except a shrink that it knew as its own by the latest request's author.

**Fix.** See [what holds the autoscaler](../what-holds-the-autoscaler.md). Whatever holds a cluster that is too small now leaves `AutoscaleFailed`.

**Cost.** Each review also judges the present size of a cluster that is held.

**Tests.** The `it_grows_…` and `it_says_so_…` stories, `a_cluster_in_a_rollout_grows_once_it_refuses_writes`, `outage/autoscaler_waits_for_itself_while_writes_fail` and `outage/any_request_keeps_the_autoscaler_from_growing`.
