# A proof never read spill files

**Found by** an independent test of disks and storage, by a model.

**How it showed.** A volume was destroyed while a former stand-in had some writes only in an unreadable spill file. Losing two zones then lost them.

**Cause.** The proof listed the tables of the tree, though a restart also needs the spills past the last flush.

**Fix.** `Replica::needed_tables` lists both. A replica with a bad spill flushes from memory, and vouches once that manifest is synced.

**Cost.** A proof reads those files too.

**Test.** `a_replica_vouches_only_once_a_bad_spill_files_entries_are_written_again`, and the script of this name.
