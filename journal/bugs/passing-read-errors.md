# A few seconds of read errors lost a shard for good

Found by an independent test of storage and disks, by a model.

**How it showed.** Reads of tables failed for 3 s on a shard's three members. One `GET` went through all three, and each gave up its tree. The shard stayed down,
and `ebb recover` started it empty, though no byte had changed.

**Cause.** Any error in reading a table was taken for damage, and the answer to damage couldn't be undone.

**Fix.** We don't sort errors into kinds, since `EIO` may last and a bad checksum may be only in the kernel's cache. Instead no error changes what is stored. The table
becomes *suspect*, stays in its tree, and is checked until it passes. The same goes for `ENOENT` and `EACCES`, for a table that is missing at a start, and for a stand-in's
spill files, which used to cut its log. A full replica still drops a suspect spill file, since its tree has those entries.

Three more cases of the kind:

- An `EIO` from a log segment at a start counted as damage. Now the start fails, and is tried again.
- A start that finds the log damaged deleted the tables that the older state didn't name. It now keeps them, and the log, in the volume's `set-aside` folder.
- Nothing read the log between starts. The scrub now does, and has the entries of a bad segment written again from memory. A proof fails until then.

**Cost.** An empty `*.suspect` file, which earlier releases ignore, remembers the table across restarts. A member with any data wakes about every 15 s, and reads 1 MiB
of its log each time on average.

**Tests.** `a_table_that_is_away_for_a_while_costs_nothing` in `crates/storage/tests/storage/holes.rs`, those of spill files and the log in `damage.rs` beside it,
`crates/director/tests/model/damage.rs`, the simulator's `ReadErrors`, and `regressions/loss/passing_read_errors.py`.
