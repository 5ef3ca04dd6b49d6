# The largest growth that is admitted gets overwrites refused on small disks (open)

**Found by** an independent test of full disks, by a model. 02cd9fd has it too, and admits more.

**How it shows.** 3 members with 60 MiB each, on disks of 520 MiB, may grow to 21. Overwrites at about 100 MiB/s then get `OOM` for 2 to 7% of writes. At a tenth of that rate none does. Nothing is lost.

**Likely cause,** from reading only. Each member lets garbage gather up to three quarters of its window before it merges. Seven on one disk gather seven times that, and no forecast counts it.

**No fix was tried.** Counting that garbage would refuse layouts on small disks that are admitted today and work.

**Test.** `regressions/outage/largest_admitted_growth_refuses_writes.py`, which is expected to fail.
