# After a recovery, writes wait for copies at the drain's cap

**Found by** an independent test of the fixes to recovery, by a model. **It is open**, and follows from the fix in `salvage-leaves-one-copy.md`.

**How it shows.** With a `drainRate`, 17 of 20 shards took no writes for minutes after `ebb recover`, and `status` named other causes.

**Cause.** A recovered shard takes writes only with three full copies, and those copies are capped like a drain's.

**A fix to try.** Free a copy from the cap if its shard needs it to take writes.

**Test.** The script of this name, which is expected to fail.
