# Any request let the autoscaler shrink on the day of a growth

**Found by** a model's independent test of the operator's tools.

**How it showed.** After a growth, a change of `logLevel` was followed by a shrink in under a minute.

**Cause.** The time of its last change was read from the latest request, which the next one overwrites.

**Fix.** `Requests` keeps `autoscaled_at`.

**Cost.** A JSON field with a default. 0.6.0 drops it, and goes by the latest request as before.

**Tests.** `no_other_request_lets_it_shrink_on_the_day_of_a_growth`, and `operator/any_request_lets_the_autoscaler_shrink_again`.
