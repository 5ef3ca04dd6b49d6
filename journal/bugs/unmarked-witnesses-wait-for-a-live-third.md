# After a reboot, a cut link stops a shard for as long as it lasts

**Found by** an independent test of the fixes to storage, by a model. **It is open.**

**How it shows.** A shard's replicas restart with no marks, and one reaches the coordinators but not the other two. The shard serves nothing until the link is back.

**Cause.** Two witnesses with no marks wait for the third until it is given up for lost, and a member that has a session never is.

**Why it stands.** Going on after a while would lose writes if both were old disks, beside a third that is alive and has them. The sound way is for the coordinators
to pass on the third's last position, which they have from its registration. That has not been tried.

**Test.** The script of this name, which is expected to fail.
