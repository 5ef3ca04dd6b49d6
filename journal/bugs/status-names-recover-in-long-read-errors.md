# `status` named `ebb recover` while every replica failed its reads

**Found by** the simulator, seeds 81006538 and 81007793 at `cd15f1f`: 2 of 14,000.

**How it showed.** Every replica of a shard failed its reads for over 8 s. `status` called the copies damaged and suggested `ebb recover --dry-run`, though the errors would have passed.

**Cause.** A member reported holes in the same way whether its disk gave wrong bytes or none.

**Fix.** Each check of a failed table also asks the device for the file's first and last block. If the file is there and neither comes, the member reports the replica as unreadable. The coordinators treat
that exactly as holes. But while such a member is up, `status` says that its copy may be sound, and points to its log. A wrong checksum, a missing file or a bad sector counts as damage, as before.

**Cost.** One or two more reads in each check, and one more kind of report. No stored format changes. If a disk never gives a table again, `status` goes on pointing to the log, and a person must decide on
`ebb recover`, which works as before.

**What is left.** Until a table's first check ends, a quarter of a second or more after its first error, it counts as damaged. So does one whose reads fail only now and then.

**Tests.** `status_names_no_recovery_while_every_replica_fails_its_reads_for_a_while` in `crates/sim/src/checks/reports.rs`, `only_a_table_that_is_there_and_gives_nothing_is_unreadable` in
`crates/storage/tests/storage/holes.rs`, and the script of this name.
