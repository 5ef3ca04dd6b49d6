# After a recovery, writes waited for copies at the drain's cap

**Found by** an independent test of the fixes to recovery, by a model. It followed from the fix in `salvage-leaves-one-copy.md`.

**How it showed.** With a `drainRate`, 17 of 20 shards took no writes for minutes after `ebb recover`, and `status` named other causes.

**Cause.** A recovered shard takes writes only with three full copies, and those copies were capped like a drain's.

**Fix.** The leader gives out no cap while such a shard has a copy running or waiting, and three zones are up. Freeing only those copies was rejected: they would still have
queued behind capped ones, and a member doesn't know whether its copy adds a zone.

**Cost.** Other copies go at the `auto` pace meanwhile.

**Test.** The script of this name, and `the_drain_rate_yields_until_a_recovered_shard_takes_writes` in the director's model.
