# A stand-in's log met no other after a read-only epoch

Found by an independent test of the replication core, by a model.

**How it showed.** A shard went through an epoch of two replicas, and then a stand-in joined. The two full replicas lost their disks, and the member that had
been left out returned. The shard stayed down, and `ebb recover` lost all 200 writes, though the stand-in had them. It showed with three zones and with five.

**Cause.** A stand-in's log starts at the commit index, on the grounds that three zones have everything up to there. An epoch of one or two replicas
committed its first entry, and all that it had inherited, on those disks alone. So there was a gap between the old holder's log and the stand-in's.
[Receipts](../exactly-once.md) had met the same gap, and closed it only for themselves.

**Fix.** Such an epoch commits nothing, so *committed* means three zones again. Its reads see the inherited entries through the overlay. That covers several
such epochs in a row and chains of stand-ins, and no log can be trimmed past the place where the next stand-in starts. The flags on receipts, and the
large entry that carried them, are gone. The primary does take over any higher commit index that another holder reports. Otherwise a rebuilt
holder would keep a stand-in's whole log in memory, and a copy could replace a log with older files.

We considered recording the last index on three disks in the shard's record instead. That changes the coordinators' stored format, and the store
would have had to keep its log back to that index, past its cap.

**Cost.** The writes that were in flight when a shard became read-only stay in memory until it takes writes again, and `DBSIZE` leaves them out meanwhile. No format
changes. A gap that an earlier release has already left closes only when the shard has three full replicas again.

**Tests.** Four stories in `crates/replication/tests/stories.rs`, from `a_stand_in_that_joins_after_read_only_epochs_...` on, and
`regressions/loss/stand_in_after_read_only_epoch.py` with its five-zone form. After every step, the simulator checks that any two zones can be lost. With the fix off, that fails in about one ordinary seed of 30.
