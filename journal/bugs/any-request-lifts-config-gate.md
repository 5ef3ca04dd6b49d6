# Any request let a held config spread

**Found by** an independent test of the operator, by a model.

**How it showed.** A config was held for slowing requests down. `ebb scale --drain-rate` then sent it to every member.

**Cause.** Each request measured the usual latency anew, so the harmed latency became the usual one.

**Fix.** While a member has a config that is not settled, the operation keeps the latency from before it.

**Cost.** None.

**Test.** `a_held_config_stays_held_through_other_requests`.
