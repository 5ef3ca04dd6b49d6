# An upgrade with a reboot gave gateways' ports to other clusters

**Found by** an independent test of the clients, by a model. The gateways' second ports had brought it in.

**How it showed.** Four clusters of 02cd9fd shared a range of 90 ports. After a reboot and a start with the new build, 2 to 7 of 20 gateways had lost their ports, and open clients got `WRONGPASS` from another cluster.

**Cause.** A reboot clears the reservations of ports. A gateway that chose its new second port avoided only the ports that its own file named, and the gateway that it robbed then avoided none.

**Fix.** A gateway or endpoint that chooses a port, of either kind, avoids those that any of its home's gateways remembers.

**Cost.** It reads each host's file when it needs a new port. Another home on the same machine still learns of these ports only once their owners have started.

**Test.** `regressions/outage/upgrade_swaps_gateway_ports.py`, which needs a build of 02cd9fd.
