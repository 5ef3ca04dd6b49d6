# The autoscaler overlooked a gap of up to 11 minutes in the present hour

**Found by** a model's independent test of the autoscaler.

**How it showed.** After a quiet day, the orchestrator was stopped for 8 minutes, and then shrank the cluster. The manual allows a gap of six.

**Cause.** The present hour is stored every five minutes, and the check always allowed for five that weren't stored yet.

**Fix.** It allows for the time that really is unsaved. Only the note of `ebb plan` still allows for the most, so it can be silent about a gap of 6 to 11 minutes in this hour.

**Tests.** `a_gap_in_the_present_hour_counts_as_in_any_other`, and `autoscaler_overlooks_a_gap_of_this_hour`.
