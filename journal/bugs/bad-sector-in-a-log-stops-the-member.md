# One bad sector in a log kept its member from ever starting

**Found by** an independent test of the fixes to storage, by a model.

**How it showed.** With a lasting read error at the end of its newest segment, a member crashed at every start. Where it had the last copy, `ebb recover` could
only give it up, and every key was lost.

**Cause.** The fix for passing read errors made every failed read of the log fail the start. It was never released.

**Fix.** After an error, the segment is read a block at a time. If a few blocks fail, and still do 5 s later, while the rest can be read, they count as damage,
and the start goes on with the sound frames. Anything wider is an outage, and still fails the start.

**Cost.** 5 s at such a start. A bad stretch of over 64 KiB in one segment still keeps the member down.

**Test.** `only_a_few_blocks_that_stay_unreadable_count_as_damage`, and the script of this name, which failed before this fix. The script fails only the
first way of reading, so only the unit test has a block that stays bad.
