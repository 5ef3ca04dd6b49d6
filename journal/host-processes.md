# Finding, starting and stopping a home's processes

**Problem.** `ebb down` must leave nothing, `ebb up` must start only what is missing, and an agent must take
over its pods after its own restart. All three have to work after `kill -9` at any instant, with the
orchestrator dead and other homes on the same machine.

**Pid files, with the start time, were the first plan.** They have a gap that no ordering closes: a parent killed
between `spawn` and the write leaves a process that nothing names. A deleted home takes its pid files with it.

**Chosen: the command line is the record.** Every process is `ebb internal ROLE PATH`, with a path inside its
home. Finding them is a scan of `/proc`, and each is then held by a pidfd, so a reused pid is never signalled.
A zombie has an empty command line and a readable pidfd, so it counts as dead even where pid 1 reaps nothing.
The cost is that a home needs one spelling, so its path is resolved first.

Agents, the endpoint and the orchestrator each get a session of their own, and members stay in their agent's
process group. With a group for each member, the kernel would send SIGHUP to a frozen member whose agent died.

**Ports.** The agent binds a member's socket and passes it on as standard input, so there is no race between
choosing a port and listening on it. It then closes its copy, so that a dead member refuses connections at once.
That leaves the port free between two starts. Holding it with a second socket would last only as long as the
agent, so a reservation is a link in `/dev/shm` to the volume, valid for as long as the volume exists.

An agent that ran out of ports used to free only those that it relayed from itself. With several hosts on one machine and a narrow range, a
growth then waited for a day on another agent's. Now whoever runs out leaves a request for each port in `/dev/shm`, and every agent looks there.

**The endpoint** could splice bytes blindly, but then each removal of a member would close some clients'
connections to the one address that is meant to be stable. It counts requests and replies instead, and moves a
connection only when none is outstanding. A frozen process still completes TCP handshakes, so a member counts as
alive only once it has answered a ping.

A wrong guess: spreading connections over random members. `redis-benchmark --cluster` takes the endpoint for the
member that described the cluster, and reloaded its map 133 to 178 times in 10,000 requests. The first choice is
now always the same member.

**Measured once**, on a debug build and a busy 32-core machine, with 15 hosts and 90 empty members:

| | |
|---|---|
| `ebb up`, new home | 288 ms |
| `ebb up`, nothing missing | 45 ms |
| `ebb up` after `kill -9` of all 108 processes | 160 ms |
| `delete pods --all`: first pod killed to last pod started | 136 ms |
| `ebb down` | 64 ms |
| An idle agent with 6 pods | 1.9 MiB private, 0.1% of a core |

## Under systemd

The units were run in an emulated Debian 12 guest with systemd 252: one control unit and three agents, through an agent's restart,
`kill -9` of an agent, the orchestrator and the endpoint, a shrink with every pod deleted, a hard reset and a reboot. The cluster
converged each time with its keys. The first control unit ran `ebb up` under `Restart=always`. That worked, but the unit was never
`active`, and logged ten lines about left-over processes every five seconds. It is now a loop in a shell, and stopping it stops what it started.
