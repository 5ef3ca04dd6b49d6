# `ebb recover` credited a split's new half with its sibling's fragments

**Found by** an independent test of recovery from damage, by a model. The fragments had brought it in.

**How it showed.** The quorum was lost, and one member's log and mirror were bad before a split. The dry run promised the new halves entries that only their siblings had.
The real run then refused itself until a second dry run. Nothing was lost.

**Cause.** For a member that lacks a split, `Survey::copy_of` gave each half all that the parent's id held. That id's fragments go on past the split, as the lower half's.

**Fix.** The log is still the parent's, but fragments go by the shard's own id, as they do in the epoch that recovers it. It costs nothing.

**Tests.** `a_member_that_missed_a_split_offers_...` in `crates/protocol/src/recovery.rs`, and the script of this name.
