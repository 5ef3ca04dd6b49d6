# A key was once missing after a recovery beside a split

**Seen by** an independent test of splits, by a model, in one of 33 rounds. It hadn't recorded whether `ebb recover` listed that key's slot. **We could not show a bug.**

`recover_beside_a_split` damages blocks on two or three replicas, splits the shard on slow disks, and recovers until the cluster converges. In three seeds, 5 keys went each time, all in listed slots.

The test's suspicion was a page of rows that was read before a split and used after it. That has [been fixed](split-makes-a-scan-miss-keys.md) since. By the code, rows pass only between members
that have split alike, and a salvage stops at any range that wasn't listed. The likeliest cause is a key that shared a damaged block.
