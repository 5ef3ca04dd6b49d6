# A hand-over reorders ioredis's `ONCE`

**Found by** an independent test of a recorded history, by a model. 11 of 46,488 keys kept an earlier value.

**Cause.** ioredis sends a command that it doesn't know to any primary, and has two during a move.

**Fix.** After a connection's first redirect, the old gateway refuses `ONCE` and `DELIFEQ`. In eight hand-overs, 42 of 49,041 rounds got an error.

**Test.** The script `hand_over_reorders_ioredis_once`.
