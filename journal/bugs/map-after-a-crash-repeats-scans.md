# A map from just after a crash had two scanners

Found by an independent test of stock clients, by a model.

**How it showed.** A default redis-py client connected while one host was still away after a crash. Its scans gave each key twice from then on.

**Cause.** The restarted endpoint stood in for the gateway that it didn't know yet. Its port always answers a scan, and so did the scanner.

**Fix.** A node with no quiet port is its map's scanner. That also covers a member's own port, and a host whose range is full.

**Cost.** Such a client's scans need that node.

**Tests.** `a_stand_in_with_no_quiet_port_...` in the slot map's tests, and the script of this name.
