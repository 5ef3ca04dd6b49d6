# The simulator stopped checking the logs after a recovery

**Found by** reviews of changes to the tests, by models.

**How it showed.** By reading. Once a run had needed `ebb recover`, nothing checked that a write was synced in three zones, the two rules of replication, or the proof
behind a deletion. About one ordinary run in seven needs that command. Five kinds of run also never kept their damage, and two excuses for not converging were wider than
the limits that they stand for.

**Cause.** A recovery may undo committed entries, so one flag switched off every check that remembers them.

**Fix.** The checks go on. A decision clears what is remembered of its own shard, and only logs that have come into its era are judged from then on. Every story with disk
faults is played again with its damage kept, if any bits flipped back. A person may step in for a host that the store has lost, or for keys that only a retired member can
read, only if `status` names the command, and must then lose nothing.

The stricter checks found no bug in the product.

**Cost.** None outside the simulator.

**Test.** `a_write_that_is_acknowledged_unsynced_is_noticed_after_a_recovery_too` in `crates/sim/src/recovery.rs`.
