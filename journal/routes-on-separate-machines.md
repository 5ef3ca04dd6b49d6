# The routes on separate machines

## The question

The [table of clients](placing-clients.md), [local gateways](local-gateways.md) and [batching](batching-by-load.md) were all built and timed on one machine. There a packet costs a few microseconds and
no delay, and every host shares the same processors. On the machines where the p99 was [seconds](machines-benchmark.md#90-machines-with-proofs-and-tls), a packet passes through a tunnel that uses the host's own cores, and a round trip takes 2 ms.

So one machine can't say whether the default route is within twice the latency of `735e710f`, whether a local gateway is within 1.2 times, or whether batching's pauses pay. Nor can it show the byte pace with real links and disks.

The smallest cluster that answers this has 30 hosts and 6 load machines. Each address then sends 10,000 requests a second, as on 90 hosts with 18, so a gateway's host has the same work. Each later sitting had its own question, which begins its section.

Figures are from `ebb-measure routes`, on virtual machines with 4 cores. Each cell is the median of the alternated turns, with their range. A turn lasts 5 to 7 s, and checks every answer. No request failed in any. Every sitting had other
machines, **so compare rows only within a table.** The variants are in [`experiments/routes`](../experiments/routes/README.md).

## The first sitting: the seconds are gone, and both targets are missed

This is `64d8845b`, with three turns each, or two in the last rows. The machines' hosts withheld 10 to 24 of 146 cores, and over 2 from each of two machines.

| Connections from an address to each node | Route | Write p50, ms | Write p99, ms |
| --- | --- | --- | --- |
| 1 | `735e710f` | 11 (8–11) | 60 (56–80) |
| | Default | 41 (41–42) | 108 (106–166) |
| | Default, with no pauses | 33 (24–33) | 77 (67–84) |
| | Default, with every pause | 46 (35–52) | 150 (88–245) |
| | Local gateway | 46 (44–49) | 226 (123–254) |
| 32, used in turn | `735e710f` | 8 (7–9) | 106 (60–130) |
| | Default | 38 (27–65) | 148 (92–354) |
| | Local gateway | 25 (15–28) | 143 (67–163) |
| 400, used in turn | Default | 20 and 26 | 98 and 195 |
| | Default, with one event loop | 15 and 16 | 67 and 79 |
| | Local gateway | 12 and 18 | 132 and 436 |

We expected the local gateway to match `735e710f`, since both cross the network once. With one connection it was no better than the default. No host was short of processors: a gateway's used 1.8 to 2.2 of its 4, and its profile had no hot spot.

**The cause is the order of replies.** A connection's replies leave in the order of its requests. A map with one node puts all members behind that one connection, and at 10,000 requests a second each member is asked every 3 ms. So
the median request waits for the slowest member of the moment. `735e710f` shows a node for each host, and a slow host holds up only its own shards. On one machine [connections hadn't changed the median](load-from-one-address.md#the-cause-of-the-doubled-latency),
because all members there stall together, for one disk.

It also showed that the generator had no real pool. Connections that are used in turn still queue requests behind each other. A library's pool gives each request a connection to itself, and `--connections` now does that.

## The second sitting: other maps

Do fixed ranges, or several ports at one gateway, remove that wait? It depends on hosts that stall, so it needs the same machines. Both were built as far as a steady load needs.

- **Fixed ranges.** Three fifths of the hosts lead one range of slots each, and the map names their gateways. There is one network hop, and a connection waits for about five members.
- **Lanes.** A client is shown its one gateway as ten [side ports](side-ports.md), and neighbouring shards share their members. There are two hops, and a connection again waits for few members.

These hosts were badly contended. They withheld 20 to 42 cores, and over 2 from about five machines at a time. Members were sidelined under most routes, `735e710f` included. Each row has four turns.

| Connections | Route | Write p50, ms | Write p99, ms | Busiest host, thousand packets/s |
| --- | --- | --- | --- | --- |
| 1 | `735e710f` | 21 (16–24) | 146 (136–195) | 16 |
| | Default | 111 (76–187) | 373 (171–811) | 25 |
| | Local gateway | 86 (75–97) | 228 (177–245) | 19 |
| | Fixed ranges | 20 (15–26) | 109 (80–154) | 19 |
| | Lanes | 32 (24–60) | 144 (106–261) | 39 |
| A pool | `735e710f` | 12 (10–14) | 214 (81–490) | 18 |
| | Local gateway | 14 (12–20) | 138 (96–241) | 19 |
| | Fixed ranges | 13 (11–15) | 73 (71–198) | 24 |

Fixed ranges match `735e710f`. So today's members are no slower than that release's, despite TLS and reading back, and the whole gap is the route's.

**The default route's pool gave nothing usable, by our mistake.** Its medians were 20 ms to 1.9 s, with rates above the offered one. The new pool dialled one connection at a time, which is too slow for a map with one node. It now dials for each request that waits.

## The third sitting: event loops

What do a gateway's loops and pauses cost a real pool, and do lanes help without a placement that suits them? These hosts withheld only 2 to 10 cores. The pool's rows have five turns.

| A pool | Write p50, ms | Write p99, ms | Busiest host: thousand packets/s; cores | Its gateway, cores |
| --- | --- | --- | --- | --- |
| `735e710f` | 7.7 (6.9–8.0) | 17 (17–31) | 19; 1.64 | 0.11 |
| Default, with four loops | 21.2 (20.2–22.7) | 60 (52–90) | 58; 1.97 | 0.56 |
| With one loop | 15.3 (14.8–15.7) | 36 (29–39) | 50; 1.78 | 0.41 |
| **With four, of which a crowd uses one** | 15.6 (15.1–18.8) | 38 (34–49) | 52; 1.81 | 0.47 |
| The same, with pauses only from 65% of the processors | 15.4 (14.8–18.0) | 43 (38–59) | 56; 1.95 | 0.45 |
| Local gateway | 9.6 (8.6–11.3) | 29 (19–36) | 19; 1.51 | 0.42 |

Each loop has its own link to every member, so four loops merge fewer packets and wake more often. A bare round trip from a gateway's host took 5 ms with four, 3.5 with one, and 2.3 from the other hosts.

One loop alone would cap the clients who share a few connections, and those carry the main job from one machine. So the first 16 connections are still spread over four loops, and **a crowd gets one loop for every four cores.** That changes nothing from 16 cores up.
Two loops had cost nearly as much as four in the second sitting, 0.50 cores against 0.55 and 0.37. Moving connections between loops by load would need no such rule, but [a hand-over's barriers would miss them](cost-of-a-read.md#not-built).

The roofline for a pool is four packets a request at the gateway's host, and about 12,000 a second for its own member. That makes 52,000, which is what it has.

With one connection, one machine lost over 2 cores for about half of the four turns, so each turn is listed with the most that any machine lost:

| Write p50 in ms, and cores withheld | | | | |
| --- | --- | --- | --- | --- |
| `735e710f` | 7.6 (1.2) | 7.7 (2.1) | 9.4 (2.4) | 7.3 (2.3) |
| Default | 25 (1.1) | 54 (2.3) | 87 (2.6) | 21 (0.5) |
| With pauses only from 65% | 21 (1.2) | 64 (2.3) | 86 (2.7) | 19 (1.1) |
| Lanes, with shards placed as usual | 20 (0.7) | 125 (2.4) | 51 (2.5) | 32 (2.3) |
| Lanes, with neighbours together | 16 (0.7) | 24 (2.6) | 19 (2.4) | 16 (2.2) |

One starved machine of thirty triples the default's median, and leaves that of `735e710f` alone. Lanes cure that only together with their placement.

## 90 hosts

The seconds appeared only on 90 hosts, after smaller runs had hidden them. A connection there waits for the slowest of 90 members, a gateway has three times the links, and a deletion restarts three times the pods. So the targets for the routes and
for the main job need the job's own size: 90 hosts, 18 load machines and a control machine, for one sitting.

The build is `bf992b1f`, with the rule for crowds and the changes to the drain up to `99819b1e`. Eighteen addresses sent 180,000 requests a second. The hosts withheld 10 to 22 of 436 cores, and up to 2.5 from one machine. Each row has three turns.

| Connections | Route | Write p50, ms | Write p99, ms | Over `735e710f` | Busiest host: thousand packets/s; cores |
| --- | --- | --- | --- | --- | --- |
| A pool | `735e710f` | 8.4 (7.8–8.4) | 25 (24–29) | | 20; 1.74 |
| | Default | 24 (23–25) | 74 (70–77) | 2.9; 3.0 | 58; 1.75 |
| | Local gateway | 10.0 (9.9–10.6) | 37 (37–40) | 1.19; 1.46 | 20; 1.52 |
| | Fixed ranges | 10.4 (10.4–11.0) | 45 (37–72) | 1.24; 1.80 | 22; 1.75 |
| 1 | `735e710f` | 7.5 (7.2–7.7) | 26 (21–26) | | 19; 1.67 |
| | Default | 45 (33–73) | 150 (89–220) | 6.0; 5.9 | 36; 1.55 |
| | Local gateway | 36 (17–44) | 114 (59–168) | 4.8; 4.5 | 20; 1.52 |
| | Fixed ranges | 9.4 (9.3–9.9) | 36 (23–59) | 1.26; 1.40 | 21; 1.91 |

The p99 had been 4,391 ms, and the 18 addresses now got 18 gateways. No request failed. One member was sidelined after one turn, of the local gateway with one connection. **Only the local gateway's median with a pool meets its target.**

A pool is slower here than on 30 hosts, 24 ms against 16. With three times the links, fewer requests share a packet, and the gateway's host has 58,000 a second. A bare round trip from it took 6.7 ms, against 2.6 from the others. A write makes two of those, which is about half of
the gap. So the limit is that host's tunnel, at about 60,000 packets a second. That is far less than a physical network takes, but no such machines were to hand.

[The main job](machines-benchmark.md#with-clients-placed-by-load-and-a-pace-by-bytes) then ran on the same machines, and its p99 was far worse.

## Why the map still has one node

Fixed ranges are the quickest, and lanes come within 1.6 to 2.3 times of `735e710f`. Neither is shipped.

| | Fixed ranges | Lanes |
| --- | --- | --- |
| Scans | redis-rs [asks one node](one-gateway-a-client.md#what-each-gets-wrong), and silently gets a part of the keys | The same |
| Order | valkey-glide and redis-rs send a lost node's commands to any other, and then lose their order | The ten ports fail together, but a hand-over of them exists only for redis-py |
| Clients of 0.5.0 | ioredis refuses a pipeline that spans nodes, which works today | The same |
| The shrink | Every shard needs a replica on a host that stays. So no replica set leaves whole, and the proof reads about two bytes for each one moved, where it now reads one | No change |
| Existing clusters | Most of their data would have to move | They gain nothing until it does |

The first two rows are wrong answers, which no latency pays for. A client that wants a low median can use a pool, and a local gateway.

Lanes at a local gateway are the best lead. Its clients never move, and it could show them only to libraries that have been tried with them. New clusters would have to place neighbouring shards together.

Moving primaries off starved hosts was dropped on paper. A write waits for all three replicas, and wakes about five threads at a follower against seven at its primary.

## Not settled

- **Batching's band.** Members at 40 to 45% of their processors already pause, which probably explains most of the 2 ms between a local gateway and `735e710f`. A later band was better for one connection on quiet hosts, no better for a pool, and worse on contended hosts. So it stays.
  A later band for members alone is the next thing to time.
- **What the rule for crowds costs at the peak.** One loop [carried 60,000 lone writes a second](one-gateway-a-client.md#event-loops), and four 180,000. On these machines the tunnel is full long before either. A host of four cores with a quick network will carry less from one address than it did.
- **2,000 addresses** weren't tried.
