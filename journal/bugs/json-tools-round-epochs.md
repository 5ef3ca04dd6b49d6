# JSON tools rounded epochs

**Found by** a reading of [the journal](old-coordinator-wipes-recovered-quorum.md), by a model.

**How it showed.** After a recovery, epochs are near 2^60. To a tool that reads numbers as doubles, over a hundred in a row look the same.

**Cause.** An epoch's upper half keeps up with the clock. Ebb printed the exact number, but gave such tools no way to read it.

**Fix.** `ebb shards` also gives `epochText`. `epoch` is promised to stay a number, and no smaller one keeps both order and difference, since a lineage's lower half is random. No documented shape has a map's version.

**Cost.** One more field. Such tools still round `epoch`.

**Test.** The shape of `shards` in `crates/cli/tests/contract.rs`.
