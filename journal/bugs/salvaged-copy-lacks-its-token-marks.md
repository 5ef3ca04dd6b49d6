# A copy of a salvaged tree lacked the marks of its lost tokens

**Found by** an independent test of recovery, by a model.

**How it showed.** `ebb recover` gave up a block of tokens. The source's disk died just as another member had installed its copy. After a second recovery, repeats of `ONCE` took a sum from 501 to 597.

**Cause.** The [marks](recover-forgets-tokens-of-kept-writes.md), and the rows that start receipts again, were in the epoch's first entry. A copy has only what is committed, and that entry wasn't yet.

**Fix.** They have an entry of their own, which the source commits as it installs the tree. The tree's position is already one that no other log has, so this commits nothing that another replica could contradict.

**Cost.** One more entry.

**Tests.** `no_copy_of_a_salvaged_tree_lacks_the_note_of_its_lost_tokens`, and the script of this name.
