# Large transactions held up every connection in a succession

**Found by** an independent test of upgrades, by a model.

**How it showed.** With eight open transactions of 31 MiB, other clients waited 5 s, and resent their writes.

**Cause.** Snapshots were encoded on the event loop, and decoded one after another, while nobody served the connections queued behind them.

**Fix.** Large snapshots are encoded and decoded on other threads. They go 8 MiB or one connection at a time, and those that wait are still served.

**Test.** `large_transactions_stall_a_succession`: the longest call fell from 5.0 s to 0.1 s, and the doubled writes from 21 to 0.

**Cost.** Values still travel as JSON, so that release 0.4.0 can read them. A gateway of that release still encodes on its event loop.
