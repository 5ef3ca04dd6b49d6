# One bit in a last copy cost more than its block's keys

Found by an independent test of the database's core, by a model. **Half of it is open.**

**How it showed.** Two disks were lost and a bit flipped on the third. If it was in a table's end, every key of the shard gave `ERR`. If it was among small rows, the slots of that block took no more writes.

**Cause.** The first is [unopenable-tables-block-the-mend.md](unopenable-tables-block-the-mend.md), and is fixed with it. In the second, the block also had those slots' receipts, without which the primary can't tell
whether a write has already run.

**Left open.** Those writes get `UNCERTAIN` until a person runs `ebb recover`, which now ends this state. Starting the slot's receipts again by itself would need a floor above every gateway's generation, and
the only record of those is what was lost. With a guess, a resent write could run twice.

**Test.** The script of this name, which is expected to fail. It holds with `--end`.
