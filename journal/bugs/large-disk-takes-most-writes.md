# A host with a larger disk took most of the writes

**How it showed.** One of 15 hosts had three times the others' room, and all were under a third full. Its member held 63 of 128 shards, against 23.

**Cause.** Room counted towards a quota up to ten times the mean member's data, and at least 8 GiB.

**Fix.** Room counts only up to what leaves a disk a third full (`capacity::ample`). That includes other clusters' data, as a mean over the
cluster's disks. Each disk's own figure was not used, since clusters would then push one another from disk to disk. The member now holds 26, like the median.

**Cost.** A small disk fills to a third before it gets less than the others. The floor fell from 8 GiB to 512 MiB, so a cluster that is
filled quickly on disks of under 8 GiB moves some data afterwards.

**Test.** The script `large_disk_takes_most_writes`.
