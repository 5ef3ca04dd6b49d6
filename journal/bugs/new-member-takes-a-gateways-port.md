# After a reboot, a new member took a late gateway's port

**Found by** an independent test of the fixes to ports, by a model. 02cd9fd has it too.

**How it showed.** Five hosts shared an address and 70 ports. After a reboot one host was late, and a cluster grew meanwhile. The late gateway came back on other ports.

**Cause.** A reboot clears the reservations of ports. [Gateways avoided the ports that others remember](upgrade-swaps-gateway-ports.md), but members didn't, and nor did a gateway that had found no even port.

**Fix.** Both now treat the ports in their home's `served.json` files as reserved. If no other is free they report a full range, as they would without the reboot.

**Cost.** A member that needs a new port reads the file of each host in its home. Another home on the same machine still learns of these ports only once their owners have started.

**Tests.** `after_a_reboot_nobody_else_is_given_a_port_of_a_gateway_that_has_not_started` in `crates/host/src/gateway.rs`, and the script of this name.
