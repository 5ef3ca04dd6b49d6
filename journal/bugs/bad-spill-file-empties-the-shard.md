# A bad spill file cost a whole copy

**Found by** an independent test of disks and storage, by a model.

**How it showed.** `ebb recover` started a shard empty, though all its tables were sound on one member.

**Cause.** A tree that could not catch up with its log passed for no tree.

**Fix.** A start treats the damage as a gap in the log. It cuts the log before the file, keeps the readable entries as fragments, sets the file aside and takes a new disk id. So
replication needs no third kind of replica.

**Cost.** A start reads unflushed spills, and waits 5 s if one is bad. A spill that goes bad while a tree is catching up still needs a restart of its member.

**Test.** `a_start_keeps_the_tree_and_the_sound_entries_around_a_bad_spill_block`, and the script of this name.
