# Two old disks beside an empty one served as though nothing was lost

Known from the project's own records.

**How it showed.** Two replicas came back on old disks after a reboot, and the third on an empty disk. The later writes were gone from all three. The shard went on from the old
two, and every key in it reverted with no warning.

**Cause.** Nothing outside a shard's own disks said how far its log had gone.

**Fix.** An entry that is known to be committed is on every true witness. So witnesses that all lack one are old, and the shard waits for `ebb recover`. That knowledge is now kept in
two more places:

- Each member writes the latest committed entry of each shard among its marks, which outlive its disk. A primary tells its followers at once of a commit that ends a quiet spell.
- Primaries report those entries in heartbeats. The leader records them in the map every 5 s, and ahead of a shard's next proposal. That outlives a power cut.

Only commits count, so the shard waits only when a loss is proved. A power cut that costs one disk still needs no person.

**An attempt that failed.** With commits shared only at the next tick, up to 50 ms later, the script failed in 2 of its first 3 runs on a quiet machine.

**Rejected.** Waiting whenever the emptied replica's *last* entry is missing from the other two. That entry may merely have been in flight, so a power cut in two zones and a lost disk in a third
would have needed a person.

**Cost.** One write to memory for each batch that commits something. With 5 members on one machine and 64 clients (`ebb bench --clients 64 --skew 0`, 3 runs each, volumes in memory), the median
rate of writes was the same with 40 shards, and 6% lower with 2,000. One entry in the coordinators' log every 5 s while there are writes, of about 10 bytes for each shard that took any. The map has one more
field and its log one more kind of step. `ebb forget` no longer lets two disks go on that are known to be old.

**What is left.** The evidence trails the acknowledgements. Two old disks still pass if they lack only the last 5 s or so of writes and the third's host has rebooted too, or only the last
0.2 s if it hasn't. Every disk and every mark is then just what a power cut leaves that cost one disk, with those writes never sent. To tell the two apart, a fourth machine would have to
sync before each acknowledgement. `two_disks_that_lack_only_the_last_moments_writes_...` is expected to fail.

**Tests.** `the_mark_of_an_emptied_third_...`, `with_no_mark_left_...` and `a_reboot_beside_an_empty_disk_...` in `crates/director/tests/model/reboots.rs`, and the script of this name.
