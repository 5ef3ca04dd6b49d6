# One bit in a last copy cost more than its block's keys

Found by an independent test of the database's core, by a model. **Half of it is open.**

**How it showed.** Two disks were lost and a bit flipped on the third. If it was in a table's end, every key of the shard gave `ERR`. If it was among small rows, the slots of that block took no more writes.

**Cause.** The first is [unopenable-tables-block-the-mend.md](unopenable-tables-block-the-mend.md), and is fixed with it. In the second, the block also had those slots' receipts, without which the primary can't tell
whether a write has already run.

**Left open.** Those writes get `UNCERTAIN` until a person runs `ebb recover`, which now ends this state. The primary could safely [restart the slot's receipts](given-up-receipt-runs-twice.md) by itself.
We didn't build that, since the mark is for good and the primary can't tell damage from errors that will pass. A few seconds of those would mark every slot that is written meanwhile.

**Test.** The script of this name, which is expected to fail. It holds with `--end`.
