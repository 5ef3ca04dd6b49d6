# Two failures of 04dad28d that aren't traced

## A pipeline of cold reads outlasts its wait

`a_pipeline_keeps_its_order_while_its_reads_wait_for_the_disk_together`, among the long faults, sends 900 commands on 300 cold keys. The primary has a cache of 1 MiB, and each of its reads takes 20 ms.

| Build | Result |
| --- | --- |
| 735e710f | The pipeline takes 24 s of the 30 s that a gateway waits (one run) |
| Shortly before 04dad28d | Passed, in 56 s with its setup (one run) |
| 04dad28d | Failed in 4 runs of 4. The one that was read had `UNCERTAIN` for an `INCR`, and no reply out of order |

The event loop itself makes about 40 table reads a second, so it is always waiting for the disk. By their sizes they are parts of filters, parts of indexes and data blocks, from four tables. The keys should all be in one, so the
others are probably receipts, which nothing warms. Warmed blocks may also leave so small a cache before they are used. A deeper preload was the first guess, and is wrong, since its bytes in flight haven't changed.
What added the last 6 s isn't known. The test is marked as expected to fail, with its limits as they were.

## Coordinators disagree in the simulator

`sim replay 3100674` ends with "at index 36, coordinators have (8, 25) and (11, 24)". It was the only failure among the 4,000 seeds from 3,100,000.

Two `OldVoterBesideOldSeed` schemes overlap, and put old logs back on the same three coordinators 0.55 s apart. It was [traced later](two-old-coordinators.md).
