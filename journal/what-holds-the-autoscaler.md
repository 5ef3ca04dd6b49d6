# What holds the autoscaler

**The problem.** The autoscaler waited for any open change. A change can't end while shards refuse writes, and a hold may last 30 days, so a full cluster stayed full. In one run writes failed for
90 s at 6 members of `max: 18`, until the run ended. The options below were weighed by reading the code, and only the last was built.

| Option | Why not |
|---|---|
| Exempt its own growth, like its own shrink | It knew its own by the latest request's author, which any later request overwrites. A person's hold would still block it. |
| Let no change hold it | A scale takes the place of a rollout's waiting step. A brief peak of load would drop a cluster from a fleet's rollout, and the manual promises a rest during a person's request. |
| Grow during a change only once writes are refused | The outage that 80% is there to prevent would come first, for every long hold. |
| **Give way by what the wait would cost** | Chosen. |

A pause and a person's size always hold it. A rollout holds it until writes are refused. Any other change holds it until space is short, unless that change is a resize. A resize that no person chose in the
last day is the autoscaler's own or a stale one, so nothing need record whose it is.

Two things followed.

- A growth joins the running change, so `ebb cancel` of a held retirement would have shrunk the cluster again, and pinned that size for a day. The growth now moves the size that such a cancel goes back to.
- A failed growth is tried again after a minute. A held one must not be, or a resume would be followed by a minute of refused writes. So the two are told apart, and each warns once an hour.
