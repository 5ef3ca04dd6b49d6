# A host's upgrade got a neighbour's transactions refused

**Found by** a model's test of [the same fault at local gateways](local-upgrade-refuses-neighbours-transactions.md).

**How it showed.** A watch was open at a host's gateway through upgrades and rollbacks. New connections' plain transactions on that slot got `UNCERTAIN`, 12 times in one run.

**Cause.** The gateway's two processes have one address. Only one answers an inquiry, and it can't vouch for the other's watches, so those counted as lost.

**Fix.** An inquiry waits while the other process has noted a watch that it concerns, or such a watch is on its way. It then polls the sockets anew, which is as safe as if it had begun later. A waiting connection moves to the successor like any other. Another gateway asks once more if the wrong process has answered.

**Two more causes** showed only then, each in about one upgrade of ten.

- A transaction has two inquiries, and only one knew of its client's patience. The other never began a second round.
- A call that the predecessor had answered after 0.5 s counted as timed out when its client closed at the successor, whose clock couldn't date it. So the next equal call was refused as a resend. The successor now keeps the call's age.

**Cost.** Such a transaction waits for the watcher's connection to move, which took under a second. A predecessor of release 0.6.0 still refuses. After a gateway's crash, a transaction on a slot that it watched takes one more round trip before its refusal.

**Tests.** `host_upgrade_refuses_a_neighbours_transaction`, `an_inquiry_waits_for_a_watch_that_is_on_its_way_to_a_hosts_next_process` and `a_successor_takes_a_close_for_a_timeout_only_if_the_late_part_is_old_enough`.
