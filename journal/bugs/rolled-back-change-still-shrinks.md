# A generation that was called rolled back went on to destroy volumes

**Found by** an independent test of the operator, by a model.

**How it showed.** One spec asked for fewer members and for a config that couldn't start. `wait` said that the generation was rolled back, and the shrink went on.

**Cause.** A rollback restores the config alone, as the page on specs says. `wait`, the `kubectl` condition and the list of states spoke of the whole generation.

**Fix.** They now say that the config was rolled back, and `wait` and the manual that the rest stands. Undoing the size too was the other choice. It would drop a
request that was accepted and can be met, and could itself need room that is gone by then.

**Cost.** A script that matches the old sentence in full must change. The exit code is the same.

**Test.** The script `rolled_back_change_still_shrinks`, which fails on 02cd9fd.
