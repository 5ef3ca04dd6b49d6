# The control plane at 1,000 hosts and 40 clusters

Figures are from `regressions/measures/control_plane.py`, one run each, on one machine of 32 cores with homes in memory. *Quiet* is a release build on an idle machine. *Busy* is a debug build at a load of 40 to 200,
where only counts mean much. Old and new builds were not run alternately, and most changes were not timed by themselves. Bytes and dials are TCP's, so they leave out links that have since moved to Unix sockets.

## A collapse that fed itself

`fleet_hands_its_hosts_back` with 40 clusters of 90, on 1e8465f2, had its clusters loaded after 201 s. No host was free 465 s later, and the rollout had halted. At the 36th cluster, some members were silent for 1.2 s
and were marked down. Dials then went from 500 a second to 45,000, and later 85,000. Gateways took up to 20 cores.

By the code, every gateway dialled the gateway of every down member twice a second, which starved more members. That is also the likely cause of a growth from 600 to 1,000 members taking 42 to 48 s, with seven times the dials
of 02cd9fd. We didn't confirm that by undoing the fix.

| Option | Verdict |
| --- | --- |
| Standing connections | They would fill the places for clients that haven't logged in |
| Longer pauses everywhere | Nodes that a client knows would show it different maps for longer |
| **Probe often only the gateways in maps, and only from nodes that clients know** | Chosen. Others ask one a round, and keep a verdict for 10 s |

So a gateway that has never had a client may give its first one a map that is 10 s old, and its `CLUSTER GATEWAYS` may list a dead host for a while.

## Other work that grew with the fleet

| Change | Before | After |
| --- | --- | --- |
| HTTP/2 to the orchestrator: connections a host | 6.5 | 2.0 |
| A host's watch follows topics, and addresses come in batches: kB and ms of the orchestrator for each of 1,000 new members (busy, `benches/fleet.rs`, with the next row) | 435, 29 | 108, 7 |
| A heartbeat commits nothing, and a report reviews only its host: ms for each idle host in 10 s | 5.0 | 4.1 |
| Gateways get a view's changes: bytes for one member and two shards of 8,192 | The whole view | Under 64 |
| A port's choice reads no other gateway's file. A home's ports are reserved once after a reboot | Agents and gateways took 9 cores at 35 clusters | Not timed alone |
| An agent's idle threads end after 0.75 s | 26 threads, for good, after a mass restart | Not counted alone |

Replacing every pod in that benchmark got no cheaper: 107 kB a member before and 128 after, against 36 at 250 hosts. Each host must still learn every address. Its 3,600 hosts didn't all join within its minute, in a debug
build on 8 busy cores. A join still goes through every host.

A host keeps two connections. With one, a gateway would follow the orchestrator through its agent, and stop when that does.

## TLS made every dial dear

We had guessed that whole maps were the main cost of a mass start. Once links had TLS, handshakes were. The library's first choice of key exchange, P-384, took half of the processes' own time while 250 members started.
X25519 wasn't enough. These are quiet runs of aae21636, which has it:

| | Creation, s | Back from a deletion of every pod, on new addresses, s | Shrink, growth, s | Slowest `status`, s |
| --- | --- | --- | --- | --- |
| 250 members on 250 hosts | 3.0 | 1.6 | 2.1, 2.1 | 0.9 |
| 1,000 on 100 | 7.9 | | 7.5, 6.1 | 1.6 |
| 1,000 on 1,000 | **Not in 50** | | | 5.9 |
| 10 clusters of 90, at once | 11 | 7.5 | | 1.4 |
| 20 | 32 | Not seen to end | | 2.6 |
| 40 | **A request timed out** | | | 3.0 |

Created one by one, the 40 were loaded in 108 s, but no host was reported free in the 255 s after their shrink began, with its deletion of every pod.

So sessions and maps now take a Unix socket within a machine too, and a searching gateway triples its pause between members of other hosts. The price is that filters on loopback no longer reach those links.
In busy runs, ten clusters were then created in 3.6 s, for 38 ms of members' and gateways' time a member in place of 321, and were back in 3.2 s, for 53 ms in place of 236.
The sizes that failed were [run again later](forty-clusters-on-one-machine.md). On separate machines the handshakes remain, spread over their cores. A restart still makes 91 dials a member, which we haven't traced.

## The leader, in the model

`SIZES=1000,4000 cargo test -p ebb-director --test model messages_grow -- --nocapture`, busy, with shards of 8 MiB. Each cell is the leader's ms and the kB of its orders, for each member.

| Members | 5 s of rest | Mass restart | Shrink |
| --- | --- | --- | --- |
| 100 | 0.06, 0 | 0.2, 7 | 0.9, 11 |
| 1,000 | 0.17, 0 | 0.7, 20 | 2.5, 15 |
| 4,000 | 0.35, 0 | 1.0, 66 | 4.3, 42 |

Messages for each member fall, but time and bytes aren't flat. Every member is told of every other, and nothing was done about that.

## Where the targets stand in 0.6.0

| Target | Measured | What was tried, and what wasn't |
| --- | --- | --- |
| 3,600 hosts join in 60 s | Met: [3.9 s](forty-clusters-on-one-machine.md#3600-hosts-without-processes), with stand-ins on the real protocol | A new watch no longer goes through every host's records |
| The fleet's `status` answers within 1 s at that size | Not measured. With 1,000 real hosts on one machine, the slowest `status` in a change went from 4.5 s to between 1.6 and 2.6 | Only the savings of the next row. `benches/fleet.rs` has the step |
| A member of 2,000 costs at most 1.5 times one of 250 | Missed: [2.0 times the processor time and 1.6 times the bytes](forty-clusters-on-one-machine.md#telling-each-process-less), already at 1,000 | Five savings took the first from 3.1 times. The lists of all members and addresses weren't redesigned. 2,000 hosts need more threads than one machine allowed |
| 1,000 members on a disk, under load, keep a leader and fail no request | Not shown. Our run [failed before its shrink](bugs/no-leader-among-a-thousand.md). An independent one converged in 182 s, half of it after the drain, and 1.1% of its requests failed outside its faults | Both ran before those savings, and neither was traced or repeated. In memory, under 5,000 requests a second, that shrink takes 7.2 s |
| 40 clusters come back on 334 s of processor time, with no `UNCERTAIN` | Missed: 474 s, where the build before took 875 in the same sitting | The same savings. The clusters answer after 16.5 s, so some clients must still get `UNCERTAIN`. We didn't count them |
| A death or a zone's crash stalls no slot for over 1 s | Missed: the crash cost little, but [the zone's return stalled writes for 1.5 s](main-job-through-faults.md#a-zone-that-falls-silent) | That wasn't traced. A survivor's death stalled them for 0.2 s, but ran only with 30 members and 12,000 requests a second |
| A silent zone stalls none for over 2 s, and p99 is normal 5 s later | Met in one run, with 1.5 GB in place of 8: 1.5 s | A whole zone's silence no longer gets the allowance for load |
| No false failover in `ebb-measure steady` | Not measured again | The one alarm that we reproduced was [a miscount by `status`](bugs/false-failover-under-steady-load.md), which is fixed |
