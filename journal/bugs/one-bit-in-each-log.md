# One bit in each replica's log lost every later write

**Found by** an independent test of the core, by a model.

**How it showed.** After 1,000 writes the cluster was stopped, and one bit flipped in a different frame of each of the three logs. Every shard
waited, and `ebb recover` went on without 900 of the keys, though each write was sound on two disks.

**Cause.** A frame was stored once on each disk, and a start can't replay past a missing one: it may have cut a log, replaced a tree or split a
shard. So a bad frame cost all later ones, for every shard.

**Fix.** Each segment has a mirror, which gets a frame once it is durable (`storage/src/disk/log/mirror.rs`). A start takes each frame from the
file that has it sound, and repairs the other. The store keeps its disk id only if the log itself shows a frame or a trailer after all that was restored, since a
mirror isn't synced and can't show where the log ended. Otherwise it keeps the entries and takes a new id. A mirror that contradicts a sound frame isn't used.

**Cost.** The log takes twice the space, up to about 90 MiB more for a busy member, and each frame is written twice. There is no further sync on the
write path. `*.mirror` files are new, and a start makes them for an earlier release's log.
Three members on an idle 32-core machine showed no change beyond noise, in three runs each of `ebb bench --mix set=1`. With `--clients 64 --pipeline 16` they took
165,000 to 188,000 writes a second before and 178,000 to 195,000 after. At `--rate 6000` the p99 was 2.7 to 2.9 ms before and 2.5 to 3.0 ms after. Slow disks
and members with a memory limit weren't measured.

**Weighed and not built.**

- Parity inside a frame. A bad sector takes some twenty small frames with their parity.
- Parity across frames. It saves space, but the open stripe changes with each sync, so a power cut leaves it unusable.

**Tests.** `crates/storage/tests/storage/mirrors.rs`, and `one_bit_in_each_log` and `one_sector_in_each_log` in `regressions/loss`. The older tests of
damaged logs now remove the mirrors first, and assert what they did before. For a frame that is bad in both files, see
[one-bit-in-each-log-and-its-mirror.md](one-bit-in-each-log-and-its-mirror.md).
