# Optional ports left members without one

**Found by** an independent test of the fixes to the gateway, by a model. The fix in `endpoint-in-the-map-repeats-scans.md` made it much likelier.

**How it showed.** A home whose `--ports` just fitted stayed down after an upgrade and a reboot: "every port in 7000-7015 is taken".

**Cause.** A gateway or the endpoint took its quiet port if 10 more were unreserved at that moment. After a reboot, or in a new cluster, the members had reserved none yet.

**Fix.** It takes a new one only if the range also holds every member, gateway and endpoint of the home, with all their quiet ports and 10 to spare. It counts their folders and the clusters' specs, so the order of starting doesn't matter. It also keeps off the ports at which it knows members and the endpoint.

**Cost.** In a range below that size no gateway gets a new quiet port, where the first few did, so scans of every node repeat keys. Those that have one keep it. Other homes in the same range are still counted only by what they have reserved.

**Test.** The script of this name.
