# New keys expired early when every member's clock booted fast

**Found by** the author of the fix for two fast clocks, a model.

**How it showed.** After a power cut, all five machines booted two hours fast. Every key with `EXAT` in an hour was gone at once, with no warning.

**Cause.** Members heard only each other's clocks, and those showed what they would after a longer outage.

**Fix.** Each agent gives its members the orchestrator's time. If that is over 10 s behind a shard's time of day, and not behind what the shard has counted itself, new Unix deadlines go by it, and `status` warns.

**Rejected on paper.** Counting it as one more clock at the restart misses an orchestrator that boots later. Waiting for it would stop clusters whenever it is down. So it changes no record, and counts from when it is heard.

**Cost.** An orchestrator's clock that is slow, by less than the outages that a shard has had, makes new Unix deadlines late by as much, with the warning.

**What is left.** See [the rule for the time of day](../time-of-day.md#what-is-left).

**Tests.** The script of this name, and `the_orchestrators_clock_counts_when_all_machines_boot_fast_even_if_it_is_heard_late`.
