# The routes on separate machines

## The question

The [table of clients](placing-clients.md), [local gateways](local-gateways.md) and [batching](batching-by-load.md) were all built and timed on one machine. There a packet costs a few microseconds and
no delay, and every host shares the same processors. On the machines where the p99 was [seconds](machines-benchmark.md#90-machines-with-proofs-and-tls), a packet passes through a tunnel that uses the host's own cores, and a round trip takes 2 ms.

So one machine can't say whether the default route is within twice the latency of `735e710f`, whether a local gateway is within 1.2 times, or whether batching's pauses pay. Nor can it show the byte pace with real links and disks.

The smallest cluster that answers this has 30 hosts and 6 load machines. Each address then sends 10,000 requests a second, as on 90 hosts with 18, so a gateway's host has the same work.

## The second question

The first sitting suggested that the median is set by the order of replies on a shared connection, and that a gateway's four loops and batching's pauses cost more than they save. Both depend on hosts that stall and on packets that cost
processor time, so the same 30 machines must compare the options: fixed ranges, several ports at one gateway, fewer loops and later batching. The load generator now has a real pool.

## The third question

The second sitting's pool dialled too slowly, so it said nothing of the default route's loops and pauses. The same 30 machines must answer that, and whether several ports help without a placement that suits them.
