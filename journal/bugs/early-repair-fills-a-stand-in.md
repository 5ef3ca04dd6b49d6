# An early repair filled a stand-in and stopped writes

**Found by** a model's independent test of [the fix for a stand-in's log](stand-ins-log-blocks-its-repair.md), which caused it. No release has it.

**How it showed.** One of four machines was away for 40 s, and its stand-in had about 190 MiB free. 71 of 225 writes got `OOM`, and 10 s after the load so did 75 of 100 small ones.

**Cause.** A stand-in that was short of room got its copy at once, while its log was still almost empty. The copy took 30 MB where the log would have taken 11, and the other shards' writes took the rest.

**Fix.** That copy waits until the log is half as large as the shard, which is also when writes begin to leave room for it. One that has begun goes on.

Waiting loses little. A copy is judged by the disk as it will be without the log, so the log's growth doesn't count against it. Waiting for a log as large as the whole shard was only weighed:
writes would then be refused just as the copy began.

**What is left.** In seven runs at a load average of 200 to 370 on 32 cores, no refusal lasted, and every later write was taken. But in two of them one and three writes got `OOM`, with no copy under way.
The one that we traced came with 172 MiB free. The limit is 128 MiB and the shard's size with its garbage, so the script leaves only about 10 MiB for logs and compactions. It keeps its mark.

**Cost.** Such a shard has two full replicas until its log is that long, its holder returns, or there is room.

**Tests.** `a_stand_in_that_is_short_of_room_is_given_no_copy_while_its_log_is_short`, and `outage/early_repair_fills_a_stand_in_and_stops_writes`.
