# A refused copy kept its source from freeing the garbage that it was refused for

**Found by** the script for [a stand-in's log that blocked its repair](stand-ins-log-blocks-its-repair.md).

**How it showed.** A machine died under heavy overwrites. A shard of 90 MB then stayed at two full replicas for all 120 s that we watched, though its stand-in had 256 to 273 MiB free.

**Cause.** The source's files were mostly garbage, so the receiver had no room for them. But a source doesn't compact files that it has offered, so that a copy can be resumed. The order stood, and so did the garbage.

**Fix.** If a receiver hangs up without answering the offer, and the shard is short of room, the source may compact those files. The next offer holds whatever files there are then.

| Option | Verdict |
|---|---|
| Withdraw the order while the receiver is barred | Only weighed. The bar lasts 30 s, and the next order would void a compaction that takes longer |
| A message that says why the receiver refuses | Only weighed. 0.6.0 wouldn't send it |
| **Take an unanswered offer for a refusal** | Built. It needs nothing of the receiver |

The script failed in 3 of 4 runs before, and in none of 4 after, at a load average of 160 to 370 on 32 cores.

**Cost.** A link that is cut just between an offer and its answer looks the same. If that shard is short of room, its copy may start again from nothing.

**Tests.** `a_source_gives_back_the_garbage_in_files_that_its_receiver_has_no_room_for`, and `outage/stand_ins_log_leaves_no_room_for_a_large_shard`.
