# A frame that was bad in a log and its mirror lost every later write

**Found by** the model that added the mirrors, as the case that they leave.

**How it showed.** On each of three members the same bit flipped in the log and in its mirror, each in another frame. `ebb recover` went on without 900 of 1,000 keys, though each was sound on two disks.

**Cause.** A start cut the log at the bad frame, and nothing could use what followed.

**Fix.** Such a start keeps each shard's later runs of entries as *fragments*, in a file of that name. `ebb recover` and its epoch chain them by position, as they do stand-ins' logs. They count for no witness and carry no
commit point. The entry after a gap is taken to follow the one before it in its own epoch. If it opened that epoch, no log has that position, so nothing wrong is joined. Fragments go once a later epoch has three full copies.

A mirror that couldn't be read also stopped a sound member. It is now passed over if its segment runs unbroken to a trailer. Otherwise the start still fails, since the error may pass and the mirror may have what the segment lacks.

**Cost.** A start on a damaged log reads all its segments. Fragments stay in memory, up to the size of that log. The file `fragments` is new, and needs no upgrade step.

**Manifests.** A flush, merge or copy after the damage may have removed files that the older manifest needs. So a start also takes each replica up again at its next manifest. The lost frame may have held a split, after
which a half's tree would pass for the whole. So each manifest now follows a record of the sharding, and counts past a gap only if that is unchanged. Earlier logs have no such record, and get fragments alone.
We didn't manage to show this half on real processes: in three runs with 12 shards, the older manifests sufficed.

**Later fixes.** See [idle shards](idle-shard-loses-its-fragments.md), [splits past the damage](recover-forgets-a-split-past-the-damage.md) and [a sibling's fragments](recover-gives-a-half-its-siblings-fragments.md).

**Tests.** `a_recovery_joins_logs_...` and `a_recovery_takes_nothing_past_...` in `crates/replication/tests/damage.rs`, those of fragments and manifests in `crates/storage/tests/storage/mirrors.rs`, and the script of this name. The simulator's damaged
logs now leave fragments.
