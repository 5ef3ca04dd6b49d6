# New members' logs got writes refused after an admitted growth

**Found by** the project's own notes on capacity, and then shown on real processes by a model.

**How it showed.** Three members with 100 MiB of data, on disks of 512 MiB, were grown to 18. Overwriting the same keys then got `OOM` for 28,365 of 76,800 writes.

**Cause.** Each log grew to its full length whatever room there was, and was given back only at 90% of the capacity, which on a small disk is a moment before the refusal.
No forecast counted logs.

**Fix.** A log may take a sixteenth of what its disk has left, so logs shorten as they use that up, however many there are. It can't get below about three segments, so
a forecast counts 48 MiB for each new member. It first counted 24 MiB, and missed the mirrors that logs gained later.

**Cost.** With under 1.25 GiB to spare, members flush more often, in smaller tables, and reuse no segments. Some growths on small disks are refused.

**It came back** with the new formats of logs and tables, in 3 of 6 runs of a debug build on a busy machine. We suspected the log's padding, wrongly. At their peak, logs and mirrors took 178 to 186 MiB of
a disk, as before. Tables took about 10 MiB more, and there had been only 9 to spare. So segments now shrink to as little as 2 MiB where room is short. The peak fell to 75 MiB in two runs, for four times as many checkpoints.

**What is left.** Another cluster's new members count only once their logs exist. A burst can outrun the flushes.

**Tests.** `a_log_keeps_to_the_room_that_it_is_given`, `a_growth_is_refused_if_the_new_members_logs_would_fill_the_disk`, and the script of this name.
