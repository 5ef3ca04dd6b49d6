# A torn write in a coordinator's log passed for damage

Found by an independent test of storage and disks, by a model.

**How it showed.** The power failed while two of five coordinators were syncing several records, and their disks kept a later page but not the first. The
database stayed down until `ebb recover`, though nothing that was synced had been lost.

**Cause.** Any sound record after a gap was taken as proof that the gap had been synced. That holds only with one record to a sync. The simulators tore a
write only by keeping its start.

**Fix.** A trailer follows each sync, and a gap is damage only if a trailer comes after it. Controllers share the code. The three simulators now share one
model of the file, `crates/consensus/src/model.rs`, which keeps any of an unsynced write's sectors.

**Cost.** The log's format is version 3, with 17 more bytes for each sync, and a start syncs the log once. Earlier logs are read as they are, and a gap before
one of their records still counts as damage.

**Tests.** `a_hole_in_a_batch_...` in `crates/consensus/src/io.rs`, the simulators' power cuts, and `regressions/outage/torn_coordinator_batch.py`.
