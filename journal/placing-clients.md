# Placing clients by load

This replaces the choice of a gateway in [one-gateway-a-client.md](one-gateway-a-client.md). Its hash is now the fallback.
Clients now also leave [hosts that can't keep up](hosts-that-cannot-keep-up.md).

## The problem

On 90 small machines the write p99 was seconds, where 735e710f had 35 ms. A gateway's host handles all its clients' packets, and the hash chose among 15 hosts. In one run 18 addresses used 10 gateways of 90,
and one had four. The hash also left new hosts idle, since it could give an address nothing but its luck.

Every node must show an address the same map, since libraries ask any node that they know. So a choice by load needs one decider, and the coordinators' leader is the only one that there is.

## First contact

| Option | Verdict |
| --- | --- |
| Hash first, and hand over what collides | On paper. 18 addresses would cost about eight hand-overs in their first seconds, and a third of ioredis's moves fail a call |
| Publish the gateway that the next address gets | On paper. A rollout's addresses come together, and would all get it |
| **Hold a new address's login until its entry is published** | Kept |

A node with an older table also lacks the entry, so it waits too. That makes contact at two nodes at once need no rule of its own. The wait follows the login, or port scanners and other gateways' letters would get entries.
It ends after 450 ms, which the event loop may notice 250 ms later, because ioredis gives up on a map after a second. A gateway that is cut off doesn't wait at all.

An address that went by its hash is *adopted*: its entry names the gateway that serves it. The same rule covers the finalize. The table opens only once every gateway has named its addresses, and a new leader waits up to 3 s for that.
Adoption first only marked an address as hashed. But a growth then changed its hash, and a rebalance would have sent it to two successors within 100 ms.

One race is left. If the leader commits an entry just as the wait ends, the client is at one gateway and belongs at another. Barriers keep its order, as for any client that moves by itself.

## Size

| Key | Verdict |
| --- | --- |
| Each address | Unbounded, and each member is sent the whole table in each session |
| 16,384 or 65,536 groups | Two of 18 addresses share a group in 0.9% or 0.2% of cases, and could never be parted |
| **2,048 addresses, and then 2,048 groups** | Kept. In the model 100,000 addresses took under 50 kB, and the busiest of 18 gateways had under 1.1 times its share |

Changes are at least 200 µs apart for each member, so the leader sends at most 5,000 a second at any size. A gateway reports its own entries each second while they change, and every 10 s otherwise.

## Moves

An entry names a standby too. Each gateway can then replace a dead or sealed gateway by itself, with no race between its own choice and the leader's. The entry stays while its gateway is away, so a rebalance brings the clients back, as before.

A gateway asked a client's former gateway for a barrier for 3 s after a change. One with an older table would introduce nobody, however long that lasted. So a move has two steps. The first names the former gateway, which everyone
then asks. The second follows once the old gateway, the new one and the standby have reported that table, or after 30 s. Only then does the old one begin its hand-over, which is the usual one with its tickets and fences.

Three things were kept out of the table's way:

- **The holders of watches' notes** still go by the hash. Each new address would otherwise have been a new ranking, which every connection asks about and which is remembered for a minute.
- **Spares.** A new address's hashed gateway gets a barrier, but is in no map. ioredis is stranded by a node that it never connects to.
- **Probes.** A gateway probes those that share an entry with it. Only the endpoint and the 15 seniors, which any map may name, probe all that have entries.

## Not flapping

A move must take a quarter off its gateway, the heaviest address stays, the overload must last 15 s, and an address moves once in ten minutes. These numbers are guesses, and weren't tuned.
With 45,000 requests/s from one address and 7,000 from another, nothing moved, as it shouldn't.

What went wrong on the way:

- A rebalance first waited 8 s for the gateways' own hand-overs, and used only the hosts that stay. New hosts got 2% of the requests in the window that `growth_leaves_clients_on_old_gateways` watches, which wants a third.
  Acting at once over all new hosts gave 14 to 36%, with 7 addresses of 12 moved. Also clearing the coordinators' hosts gave 68 to 70%. The hash had given 42 to 47%.
- The gateways' own hand-over, which a rebalance starts, took a client after the first step. It now leaves such a client alone. One that finds nobody ends at once, where it held up the next for 3.25 s.
- A hand-over leaves a pool's idle connection at the old gateway, which goes on reporting the address. Relieving that gateway could have moved the address from its real one. An address now counts where most of its requests are.

## A plain shrink moved its clients

`every_library` grows 4 members to 8 and shrinks them to 5. In 6 runs of 6, valkey-glide's next scan then gave each key twice. We suspected the table of changing a map needlessly, but it was right: the shrink had removed the
clients' host's member, the second oldest of all, and kept a newer one of its zone. Glide scanned the old gateway, loaded a map, and scanned the new one.

The table places clients by seniority, and the [choice of leavers](replica-sets.md) went by the cut, where clients were worth 0.6 of a member's data. In a small cluster another cut often saves more than that.
A senior's clients are now worth 3.6. A member that leaves in another's place can save about three members' reading, so the promise holds. Clients on a junior still count 0.6, and a disk without room still counts 10.

## A firewall that stops only clients

No host can see it. We had left it open because the leader can't tell a blocked client from one that only asks for maps. It needn't: an address with no connection at its gateway loses nothing by a move.

A node names an address to the leader once a library there has asked it for over three maps in 15 s, each naming another gateway. After that word in five different seconds, with no connection reported between, the address is handed on, first to its standby.
It tries three gateways in ten minutes at most. The word is the one for new addresses, so no message changed. Nameless clients don't count, since scripts poll maps. A client that retried less often than every 4 s wasn't noticed, [until a later fix](bugs/client-cut-off-from-its-gateway-is-never-moved.md).

## Measurements

`ebb-measure routes` on the rig had 12 hosts of one core each, 24,000 requests/s, and one connection to each node. Other work kept the machine busy. Each cell has three turns of 5 s, taken alternately.
The new build also [batches by load](batching-by-load.md), so the row with one address, where the table changes nothing, shows what that does alone.

| Addresses | Build | Write p50, ms | Write p99, ms | Busiest host, thousand packets/s | Its processes, cores |
| --- | --- | --- | --- | --- | --- |
| 1 | 735e710f | 3.4, 4.0, 3.6 | 17, 18, 16 | 13, 12, 12 | 0.42 |
| 1 | 5ce1fdd9 | 8.3, 9.0, 8.2 | 24, 22, 22 | 33, 31, 32 | 0.75 |
| 1 | c08cfc75 | 14.3, 14.1, 14.0 | 26, 26, 27 | 22, 22, 23 | 0.48 |
| 18 | 735e710f | 2.3, 2.0, 1.8 | 14, 13, 13 | 18, 20, 19 | 0.57 |
| 18 | 5ce1fdd9 | 8.1, 7.1, 4.6 | 28, 36, 22 | 29, 31, 31 | 0.73 |
| 18 | c08cfc75 | 12.0, 10.9, 11.7 | 24, 24, 23 | 20, 20, 21 | 0.44 |

**The target of twice 735e710f is missed for the median, at 5.9 times, and barely met for the p99.** The median is mostly batching's pauses, since it rose as much with one address. One turn through `ebb gateway`, with three
addresses, had 10.8 ms against 11.8 by the default route and 2.3 for 735e710f. So a second hop is not the main cost on this rig, and fixed ranges, which only save that hop, were not built.

**This rig shows no gain from the table by itself.** The busiest host's packets fell by a third with one address too. With 12 hosts, 8 stay, and some gateway gets 3 of 18 addresses either way. The gain is expected where hosts
outnumber addresses: on 90 hosts the 18 addresses now get 18 gateways. [Separate machines](routes-on-separate-machines.md) have since shown that gain, and that the guess above about the second hop was wrong.

A run with 2,000 addresses gave no figures. Its 4,000 threads swamped four cores in 735e710f's turn, and we stopped it. The generator now stops its clients together, but that size wasn't tried again. It probably needs many addresses to a thread.

Batching's thresholds were raised after these runs, and the routes weren't measured again.

## Order

`generators/hand_overs` with seed 31 made 182 moves of a client by its usual causes, of which 33 had a failed write. None doubled or reordered one.

Its cause `overload` has the table move the clients. That made 52 moves of idle clients and 8 of busy ones, and none doubled or reordered a write. Both runs still failed, since in 5 rounds of 11 the address didn't move.
In four of those the flood was fixed, and a repeat showed it to be a sixth of the clients' load, which is too little to gain a quarter. The flood now follows their rate. The fifth came after that, and wasn't traced.

## Left

- An address stays on a host that has ceased to be one of those that stay, until that leaves.
- A host with no member doesn't report, so its clients' load is unseen.
- The whole-cluster simulator sends no gateway's report. The director's part runs in the model, and the gateways' part in the simulator of connections.
