# One rule for connections that stop carrying traffic

**The problem.** Each user of a connection had its own idea of a dead one, and some had none. Tests with a firewall that forgot connections, and with a path that lost large packets, stopped elections and writes for as long as they ran.

**The rule** is in `net`'s `liveness`, through which every TCP connection between a cluster's processes passes.

- The kernel ends a connection whose bytes or probes go unacknowledged. That takes 3 s for replication and Raft, and a minute for the rest.
- If a dialled connection ends after half a second with no byte received, and the peer didn't close it, that address is dialled with segments of 1,024 bytes for ten minutes. The size goes out with the first packet, so it binds both directions, and a peer of any release.

**Two faults of the first version.**

- The kernel has one limit for bytes and for probes, and checks it when the second probe is due. So under 3 s, one lost probe ended an idle link. The short limit now holds from a send until 4 to 8 s after the last one, and an idle link outlives two lost probes.
  Probing every second was the other way. By arithmetic, at 1% loss it would have ended idle links a third as often, for 15 times the probes.
- A copy's receiver syncs before it closes, so it never read the source's close, and a healthy copy could leave small packets for ten minutes. So could the closing of an idle link.
  Silence now counts only if something was owed, and nothing waits unread in the kernel or the kernel holds unacknowledged bytes. A first attempt lacked the last clause, and took a peer that gave up first for a healthy one.

**Options that were weighed, and not built.**

- 3 s for all. Linux also counts the time for which a peer's window is shut, so a paced copy or a member that holds a gateway back would lose its connection. A closed session also fails its member over at once.
- Redialling a coordinator whenever it redials. A follower takes the close of its leader's connection for a death, and holds an election.
- A padded handshake. It needs a new format, and would refuse a path that small packets can use.
- A detour for lost large packets. It helps only gateways, and not if all of a host's paths have the fault.

**Beyond the kernel.** A proxy that acknowledges bytes and drops them deceives the kernel, so callers keep their own limits on answers, and [coordinators acknowledge on the same connection](bugs/proxy-that-drops-bytes-stops-elections.md).
Where new connections fare no better, [a gateway](bugs/path-that-passes-only-handshakes.md) and [a session](bugs/cut-link-at-the-leader-stops-writes.md) go through another member until the direct way has carried an answer.
