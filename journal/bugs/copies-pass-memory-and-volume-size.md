# `COPY` passed the bounds on memory and on a volume

**Found by** a model's independent tests of load at the limits, and of collections.

**How it showed.** 48 transactions that each copied 100 KB to 200 keys took members past 900 MiB, and filled empty disks of 2,400 MiB with logs. A hash tag that had filled a volume of 64 MiB took 148 MiB more by `COPY`.

**Cause.** Both bounds counted a request's own bytes. Each flush also logged all of its shard's uncommitted entries again, however little it freed.

**Fix.** [A write is charged what it logs](../charging-a-write.md). A shard is flushed for its memory only if that frees at least half as much as it logs again.
Members now peak at 213 MiB, and the tag takes nothing more.

**Cost.** A member runs one such transaction of 20 MB at a time.

**Tests.** `copies_count_as_under_way_by_what_they_log`, `a_slot_of_an_outsized_shard_is_charged_what_it_adds`, `a_flush_waits_while_it_would_log_far_more_again_than_it_frees`,
and in `regressions/outage`, `copies_of_one_key_stop_the_cluster` and `copies_grow_a_tag_past_its_volume_size`.
