# A member that was out of disk was still fed as a learner

**Found by** a model's independent test of full disks.

**How it showed.** Another program left 40 MiB on a member's disk, and others stood in. While its replicas were rebuilt elsewhere, writes took that disk to under 1 MiB free.

**Cause.** A former replica is ordered to catch up, since that is the quickest repair. No epoch takes this one back while another member can stand in, so it caught up for nothing, and an overdue follower takes whatever fits.

**Fix.** While the shard takes writes without it, a member that is out of disk gets no copy order. In the same run it keeps all 40 MiB.
We didn't give learners a higher floor in the store. Where nobody can stand in, deletions wait for that learner.

**Cost.** If its disk is freed before the repair ends, it has more to catch up on.

**Tests.** `outage/member_out_of_disk_is_fed_as_a_learner` and `a_member_that_is_out_of_disk_is_sent_no_log`.
