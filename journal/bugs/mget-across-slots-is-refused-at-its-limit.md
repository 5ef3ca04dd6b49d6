# Framing counted towards the limit on values

**Found by** an independent test of other tests' leads, by a model.

**How it showed.** An `MGET` of eight 8 MiB values in several slots was refused as over 64 MiB.

**Cause.** The gateway added up its parts' encoded lengths.

**Fix.** It adds up the values, as a shard does.

**Test.** `mget_across_slots_is_refused_at_its_limit`, and a unit test on both sides of the limit.

**Cost.** One more pass over each part's headers.
