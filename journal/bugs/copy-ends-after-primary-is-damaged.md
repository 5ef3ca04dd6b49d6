# A shard stayed down beside two whole copies

Found by an independent test of storage and disks, by a model.

**How it showed.** Two empty disks were being refilled from the third, which then found damage in a part that it had already sent. Both copies arrived whole, and the shard served nothing.

**Cause.** Only a primary confirms a copy, and this one had given up its role. The receivers' own word counted only if a process was down.

**Fix.** A primary with a hole keeps its role until another takes over, so it still confirms copies. And while the primary is damaged, a receiver's word is enough to give it the lead,
though not to let any other copy go. The other users of `is_serving` needed no change, since such a shard now does serve.

**Cost.** None.

**Tests.** `copies_that_arrive_after_their_source_has_found_damage_take_over` in `crates/director/tests/model/damage.rs`, and `regressions/outage/copy_ends_after_primary_is_damaged.py`.
