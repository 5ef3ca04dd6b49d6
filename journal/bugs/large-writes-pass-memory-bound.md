# Values of the documented size took members to three times their memory

Found by an independent test of stress and guards, by a model. An earlier test had seen unflushed memory reach 250 MiB under full back-pressure.

**How it showed.** 32 clients that wrote values of 8 MiB took members to 860 MiB, and one transaction with a reply of 64 MiB to 790.

**Cause.** Each shard could start one request of any size. Back-pressure only slowed syncs, and other members sent more with each. And every entry was
copied into the log's batch, the segment's buffer and each peer's queue, after a read buffer had doubled its way past it.

**Fix.** Past 32 MiB of started requests only small ones start. At 120 MiB of unflushed entries no sync starts until a flush has made room, which stops
the other members too. Large entries are logged and queued without a copy, and a large frame is read into a buffer of its own size.
A reply of over 9 MiB is not stored in a receipt.

**Cost.** Large writes wait for each other sooner, also behind a shard that is stalled. A member whose flushes hang stops syncing, and is left out like any hung disk.

**A second cause.** On a busy machine, one member still reached 323 MiB in one run of four. The limit on waiting requests was for each link, and a link could hold two more in its reader. A large request now stays in its socket until
under 12 MiB wait in all. The highest peak went from 298 MiB in one run to 276, 258, 268 and 295, and with 48 clients on two keys from 289 to 231. The failure itself didn't recur before the change, so this cause is inferred.
Sizing a reply's frame beforehand took the transaction's peak from between 242 and 298 to between 208 and 221. The price is that a stalled shard with 36 MiB of writes holds up every link whose next request is large.

**Tests.** `no_write_is_synced_while_memory_is_full_...` in `crates/storage/tests/storage/space.rs`, and `regressions/outage/large_writes_pass_memory_bound.py`.
