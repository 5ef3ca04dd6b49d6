# A frame that was bad in a log and its mirror lost every later write

**Found by** the model that added the mirrors, as the case that they leave.

**How it showed.** On each of three members the same bit flipped in the log and in its mirror, each in another frame. `ebb recover` went on without 900 of 1,000 keys, though each was sound on two disks.

**Cause.** A start cut the log at the bad frame, and nothing could use what followed.

**Fix.** Such a start keeps each shard's later runs of entries as *fragments*, in a file of that name. `ebb recover` and its epoch chain them by position, as they do stand-ins' logs. They count for no witness and carry no
commit point. The entry after a gap is taken to follow the one before it in its own epoch. If it opened that epoch, no log has that position, so nothing wrong is joined. Fragments go once a later epoch has three full copies.

A mirror that couldn't be read also stopped a sound member. It is now passed over if its segment runs unbroken to a trailer. Otherwise the start still fails, since the error may pass and the mirror may have what the segment lacks.

**Cost.** A start on a damaged log reads all its segments. Fragments stay in memory, up to the size of that log. The file `fragments` is new, and needs no upgrade step.

**Limits.** Fragments hold entries only. Manifests after the gap aren't used, since the lost frame may have held a split, and a half's tree would then pass for the whole. So tables that a merge replaced after the damage are holes,
and the new half of a later split gets no entries from before it.

**Tests.** `a_recovery_joins_logs_...` and `a_recovery_takes_nothing_past_...` in `crates/replication/tests/damage.rs`, the last four in `crates/storage/tests/storage/mirrors.rs`, and the script of this name. The simulator's damaged
logs now leave fragments.
