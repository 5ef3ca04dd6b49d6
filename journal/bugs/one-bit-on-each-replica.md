# One flipped bit on each replica lost the whole shard

Found by an independent test of storage and disks, by a model.

**How it showed.** Each replica had a bit flipped in another key. They gave up their trees one after another, and `ebb recover` lost all 1,024 keys. One bit on a
shard's last copy did the same.

**Cause.** The unit of damage was the replica, even the last.

**Fix.** A bad block is a [hole](../../docs/internals/storage.md#holes) in a tree that goes on working. A replica with one counts as no copy, but leads if no sound one can, and then
writes its tree anew with the others' rows for what it can't read. Replicas' tables differ, so rows are exchanged, and not blocks. The old tables stay until the new ones are whole.

A request in a hole first only got a refusal to try again. The gateway then sent it ahead of all others on its slot, so one bad key would have held up its neighbours. After 3 s it
gets an error, which for a write is kept in its receipt.

**Cost.** A mend writes the shard once more, and needs room for that. Runs as old as a suspect table aren't merged meanwhile. The peers' messages and a copy's stream changed.

**Later.** A block that is bad on every replica is in [block-bad-on-every-replica.md](block-bad-on-every-replica.md).

**Tests.** `crates/storage/tests/storage/holes.rs`, `crates/director/tests/model/damage.rs`, the simulator's `DamagedEverywhere`, and `regressions/loss/one_bit_on_each_replica.py` and
`hole_in_the_last_copy.py`.
