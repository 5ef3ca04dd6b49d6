# Merges can still outrun a removal's proof

**Found by** a run of every regression script, at a load average of over 100.

**How it shows.** In `merges_outrun_the_proof`, the removal hadn't ended after 100 s. The members had read 4,543 MiB, and had 85 MiB left. The data was safe, and no write stalled for over 0.8 s.
The next run took 32 s and read 1,446 MiB, and 0.4.0 took 33 s.

**Likely cause.** Merges are [put off](../reading-back.md#putting-merges-off) only until a disk is 90% full, which these small disks are in little over half a minute. A proof that misses that stretch
must read the merged tables in the next. The failed run's logs weren't kept, so this is unconfirmed.

**Still open.** Merges now read their own output back, for [another reason](new-table-lands-on-old-bad-sectors.md), and that counts for the proof. It made this script [slower, with long stalls](../comparing-beside-copies.md#putting-merges-off).

**Test.** That script, which is marked as expected to fail, though it mostly passes.
