# A copy with a hole replaced two sound ones that had been away

Found by an independent test of the fix for damaged tables, by a model. That fix caused it, and no release had it.

**How it showed.** Two replicas were down, a bit flipped on the third, and clients wrote more than the held log. The two came back and were given copies of the damaged one, so the key
gave `ERR` for good.

**Cause.** A primary with holes trimmed its log at the usual cap, so the sound holders could no longer catch up. A copy with holes was then allowed to replace any tree that was out of date.

**Fix.** The log has no cap while a shard has a former holder and only one full replica. That goes by the map and not by known damage, since a bad block may be found long after the log has
gone. A replica with holes also keeps a spill file that failed a read. A copy with holes replaces a tree only if `ebb recover` has given that tree up.

**Cost.** The last copy's log grows as its stand-ins' logs do, until a second sound copy exists. If a block is bad on every disk, that is until `ebb recover` gives it up.

**Later.** A holder that the log has left behind is in [sound-holders-cannot-catch-up-from-a-holed-copy.md](sound-holders-cannot-catch-up-from-a-holed-copy.md).

**Tests.** `the_last_copy_keeps_its_log_for_former_holders_before_it_knows_of_a_hole` and `a_copy_with_holes_replaces_no_sound_tree_however_old` in `crates/replication/tests/stories.rs`, and
`regressions/loss/damaged_copy_replaces_sound_ones.py`.
