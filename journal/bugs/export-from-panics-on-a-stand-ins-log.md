# An export of a stand-in's log panicked

**Found by** an independent test of disks and storage, by a model.

**How it showed.** `ebb export --from` aborted on a sound folder that a recovery had set aside.

**Cause.** It applied a log that began late to a tree that expected entry 1.

**Fix.** The rows of the log go straight into a memtable.

**Cost.** None.

**Test.** `a_folder_is_read_past_a_gap_in_a_stand_ins_log`, and the script of this name.
