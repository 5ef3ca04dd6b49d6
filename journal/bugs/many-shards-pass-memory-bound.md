# With 16,384 shards a member passed its documented memory

Found by an independent test of stress and guards, by a model.

**How it showed.** Three members with 16,384 shards took up to 480 MiB each under writes, where the manual gives 320.

**Cause.** A heap profile showed about 6 KiB of state for each replica, which counted toward no limit, and each written replica had an arena of 16 KiB.
Flushes of so many tiny trees fall behind, so the window was always at its fullest too.

**Fix.** The replicas' state comes out of the window, down to a quarter of it. An arena grows with what it holds, and goes when its entries have.
Smaller arenas alone still left 426 MiB.

**Cost.** A member with thousands of replicas flushes smaller tables, and so takes fewer writes a second. With 1,000 replicas the window is 5% smaller.

**Still open.** One member peaks at 308 to 317 MiB, and reached 341 and 346 MiB on an overloaded machine. It is probably the coordinators' leader, whose own state for each shard counts toward no
limit. These were tried, in single runs at a load of 130 to 190:

| Change | Highest peak, MiB |
|---|---|
| None, in a release build | 345 |
| Freed memory goes back at once, from the start | 329 |
| None, in a debug build | 378 |
| The replicas' state may take more of the window, leaving 14 MiB for 20 | 362 |
| Both, and no huge pages, in a debug build | 320 |

Even all three leave no margin, and two of them would slow every member. None was kept, and the script is marked as expected to fail. The leader's own state, 30 to 55 MiB more than the others', is what must shrink.

A later run had the leader at 145 MiB before any write, and the others at 111. When the lead moved, so did that difference. It reached 243 MiB at most, but at a load of 240 its writes were too slow to fill the window, so that shows nothing about the bound.

**Tests.** `a_member_with_many_replicas_keeps_less_unflushed` in `crates/storage/tests/storage/space.rs`, and `regressions/outage/many_shards_pass_memory_bound.py`.

At a load average of 110 to 330, three later runs of debug builds ran out of the script's 150 s, and gave no figure.
