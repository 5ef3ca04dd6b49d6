# Beside an outsized shard, two members led nothing

**Found by** an independent test of large clusters, by a model. **The statement was wrong, and placement is right.**

**How it showed.** One hash tag had 32 of 40 MiB, and the cluster grew from 10 members to 20. It converged with two members that led no shard, though the audit's list
said that each member leads one.

**Cause.** The tag's shard alone is twice a member's quota, so `placement/level.rs` moves everything else off its three holders, and only one of them can lead it. The
other 17 members each had 44 to 46 replicas and led 15.

**Why it stays.** Those three hold more bytes than any other member, and take every write to the tag. A split can't divide one slot. To give them another shard would
load the fullest members further, for the sake of a count.

**Change.** The audit's list now says that its check is for evenly spread keys, which is what its story writes. The check itself is the same.
