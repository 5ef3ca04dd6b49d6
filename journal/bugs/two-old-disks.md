# Two old disks after a reboot outvoted the replica that was merely late

Known from the project's own records, where it had been written down as a limit.

**How it showed.** Two replicas of a shard came back on old disks, on hosts that had rebooted, a few seconds before the third. The shard went on from them, and
the third's later writes were thrown away.

**Cause.** Two witnesses were enough, though with no marks nothing shows that either is current.

**Fix.** While no witness has a mark, the new primary also waits for the third replica, until that one answers or the coordinators give it up for lost. That is
their existing judgement of when to rebuild a member elsewhere: after 15 s to about 5 minutes, by how much it holds.

**Why not wait until its host is forgotten.** Two current disks beside a dead third are, bit for bit, what two old disks look like. Waiting for `ebb forget` would
have every power cut that a machine doesn't survive need a person, and the cluster promises to return from that by itself. The coordinators' rule stays as it is
for the same reason: five already wait for four, and three for all.

**Cost.** After a power cut that a member doesn't return from, its shards serve nothing for those 15 s to 5 minutes, where they went on in about a second.
Nothing changes when a witness has stayed up or has its mark.

**What is left.** Two old disks on rebooted hosts still lose writes silently if the third replica stays away for longer than that, or has lost its disk. So do two
old coordinators' logs on rebooted hosts, if the voter with the latest commit is away.

**Tests.** `crates/replication/tests/old_disks.rs` and `after_a_reboot_two_replicas_...` in `crates/cli/tests/old_disks.rs`.
