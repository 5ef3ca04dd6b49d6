# With 16,384 shards a member passed its documented memory

Found by an independent test of stress and guards, by a model.

**How it showed.** Three members with 16,384 shards took up to 480 MiB each under writes, where the manual gives 320.

**Cause.** A heap profile showed about 6 KiB of state for each replica, which counted toward no limit, and each written replica had an arena of 16 KiB.
Flushes of so many tiny trees fall behind, so the window was always at its fullest too.

**Fix.** The replicas' state comes out of the window, down to a quarter of it. An arena grows with what it holds, and goes when its entries have.
Smaller arenas alone still left 426 MiB.

**Cost.** A member with thousands of replicas flushes smaller tables, and so takes fewer writes a second. With 1,000 replicas the window is 5% smaller.

**Still open.** One member peaks at 308 to 317 MiB, and reached 341 and 346 MiB on an overloaded machine. It is probably the coordinators' leader, whose own state for each shard counts toward no
limit. No further fix was tried, and the script is marked as expected to fail.

**Tests.** `a_member_with_many_replicas_keeps_less_unflushed` in `crates/storage/tests/storage/space.rs`, and `regressions/outage/many_shards_pass_memory_bound.py`.
