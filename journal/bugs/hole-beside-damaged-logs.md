# A bad block wasn't mended from replicas whose logs are damaged (partly open)

**Found by** the model that joined fragments across splits, while it varied that bug's script.

**How it showed.** The quorum was lost. One member had a bad block in a table, and the two others had logs that were bad in their mirrors too, at other keys. `ebb recover` went on from the first,
whose hole wasn't known yet. The block's keys then got an error for good, and a second `ebb recover` said that they could still be mended.

**Cause.** The source had trimmed its log, so only fragments led to it from the sound trees. A holder caught up only from committed entries, while the command counted fragments too.
Two more ways to lose those keys followed from that. A copy with the hole could replace the sound trees, as ones that the recovery had given up. And if those trees had other holes, the command offered to delete keys that they could read.

**Fix.** A holder that is asked for rows, and can't connect to the primary's log, asks the others what logs and fragments they have. If those form a path that ends in the primary's log, it fetches along it, and then catches up as ever.
Such a path proves that the entries are the primary's own. The command counts the same paths. No copy with holes replaces a tree whose member has fragments of the shard.

The path first had to reach the very end of the primary's log, which it never did while the shard took writes. An independent test of that fix, by a model, showed this
(`busy_shard_is_never_mended_from_fragments`). It now ends wherever it meets that log.

**Cost.** No change of format or message. A holder gains about 5 MB a second this way. A member with fragments isn't given a copy until the source is mended or its holes are given up.

**Still open.** If the entry that a holder lost is in no other log, there is no path. Fragments may have a later write of a key in the block, but nothing lists the block's keys, so the block isn't mended and a second
`ebb recover` deletes them. The script failed 6 of 21 runs before the fix, and 1 of 24 after, in this way. A split's new half can't use its parent's fragments either.

**Tests.** `crates/replication/tests/fragments.rs`. Its last test and the script of this name are expected to fail.
