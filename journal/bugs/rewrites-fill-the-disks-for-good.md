# Pops, deadlines and large writes filled the disks for good

**Found by** a model's independent tests of load at the limits, and a review of admission.

**How it showed.** On a full cluster, about 170 `LPOP`s of lists of 1 MB left no free byte, and `DEL` was refused even after every pod had restarted. `HDEL`, `ZREM` and `SPOP` did the same.
So did one pipeline of 80 `EXPIRE`s and `PERSIST`s on values of 8 MB, and 96 clients that set such values.

**Cause.** Each of these logs and flushes a whole value. Nothing held them to the free space, so flushes took the room that compactions needed.

**Fix.** [A floor of free space](../floor-of-free-space.md), and [charging a write what it logs](../charging-a-write.md). A member that starts on such a disk frees what its log can spare, and compacts before it flushes.

**Cost.** On a full disk such writes run only as quickly as compactions do: about 35 values of 1 MB a second, in a debug build on a crowded machine. A member is failed over with 64 MiB free, and no longer with 8.
A store that can neither flush nor compact gives up its log's mirrors.

**Tests.** `floor` in the storage tests, and `core::room::tests` in the member. In `regressions/outage`: `trimming_lists_fills_full_disks`, `large_writes_outrun_the_refusal`,
`pipeline_of_deadlines_fills_the_disks_for_good`, `any_rewrite_on_small_disks` and `disks_that_0_6_0_filled_free_themselves`.
