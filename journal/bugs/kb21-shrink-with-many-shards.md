# A shrink with 16,384 shards may not end on a busy machine (KB21)

Known from the project's own records, as a shrink that took 73 s. It is open.

**What was run.** 15 members with 16,384 shards and 190 MiB shrank to 6, under 5,000 requests a second, on 32 cores that other work kept at a load average of 100 to 500. d32ead0 took 96 s once. In
three more runs, one of them with d32ead0, it had not ended after 3 to 4 minutes.

**What was seen.** It is more than slowness. Nearly all the bytes had moved within 150 s. But sound members were marked down or replaced for a stall, thousands of shards at a time took no writes,
and one run logged 3,070 proposals that made no progress.

**Likely cause.** Each survivor holds 8,000 replicas, so one verdict gives the others thousands of epochs to change, which makes the next one late. Three members or fewer are never taken for overload, and that is half of this cluster.
This was not traced, and no fix was tried. `shards: auto` gives a member about a hundred replicas.

**Test.** `regressions/outage/many_shards_shrink_stalls.py` is expected to fail.
