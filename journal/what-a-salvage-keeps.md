# What a salvage keeps

**Problem.** `ebb recover` kept a key in a hole only if a lookup on a current tree found it. Three scripts showed it deleting keys whose only value was sound on another disk: in
fragments, in an older tree, and in an earlier release's runs. Nothing lists the keys of a bad block, so such a value can't always be proved to be the last.

**Certain values.** Any stretch of log that meets the primary's is a layer. If layers cover every entry after the one that wrote a value, it is the key's last. That settles the fragments.

**Doubtful values.** Only the last of these options was built.

- Record the last entry of each run that wrote a key. That is exact, but needs a new format, and one write to any other key defeats it.
- Build the block again from the other disk's rows, and compare checksums. That is exact too, but one changed key costs the whole block, and old tables have no checksums of pages.
- Keep the newest value that may be the very one in the bad block.

Deleting the key loses its last write for certain, and keeping the value loses it only if the key changed. A whole shard already goes on from an older copy in the same way.
A value from beneath a bad run is still dropped, since that run's filter has the key. A mend that no person has permitted stays exact.

**What a first draft got wrong.**

- It kept doubtful values in silence, while the dry run said "deleted". The plan now names the members that have them, and is refused if those differ from the dry run's.
- It brought back a key that had been deleted and merged away, though a lookup still showed that. The primary now looks each doubtful key up.
- It read only the newest 64 MiB of a log, again for each page, while the member's other shards waited. It now reads all of it in the background.

**The simulator** still allows no older value for a key that is given up, unless the plan announced one. Then it must be the best that any disk had.
