# Gateways that are alive, and fail their clients

Each figure is from one run of the script named, with a debug build, at a load of 50 to 110 on 32 cores.

## Cut off, or on a lossy link

A gateway that reached its clients but no other host kept them, and all their requests failed until a person put the host in maintenance. The reason given was that it can't tell its own isolation from everyone else's death.
That is true, and doesn't matter: no request can succeed on one host, so its clients lose nothing by looking elsewhere. It now hands them over as for a seal, and takes clients again when the cause has gone. Nothing is stored.

| Cause | Evidence | The client was at another gateway after |
| --- | --- | --- |
| Cut off (`cut_off_gateway_keeps_its_clients`) | For 4 s, no coordinator, no member of another host, and no gateway that is in the same trouble | 13 s, where it had never been |
| Lossy (`lossy_hosts_gateway_keeps_its_clients`) | The judge of health has sidelined all of the host's members for their answers, for 5 s | 11 s |

The last condition of the first row keeps a deletion of every pod from moving anyone. The second row adds no detector. A host that has no member left isn't judged, so its gateway keeps its clients on a lossy link.

## A blocked port

A member vouches for its gateway from the same host, and so can't see a firewall. Probing all 15 gateways all the time would cost an idle cluster 240 connections a round. So a node tries only the gateway that it has just named to a client,
and leaves it out once it has been unable to connect for 2 s. It waits for no reply, since a full or busy gateway must keep its clients. A firewall that stops only clients [shows in another way](placing-clients.md#a-firewall-that-stops-only-clients).

## The seal behind a stuck write

A seal waited for every write under way, which a patient client's could be for 30 s. Just answering `UNCERTAIN` early would have broken the promise that such a write can't run after the client's next one on another slot, since its copies lived that long too.
So no copy now lives over 3.5 s, and a gateway that is being sealed lets none outlive 3.7 s from its start. It then gives up what is left. A write that waits longer is sent again, as redis-py's always were.
The price is that a write must cross from gateway to member within about 3 s.

## Asyncio redis-py with a short timeout

Its greeting's reply is kept back for 80 ms, to tell it from the blocking client, so it couldn't connect with a shorter timeout. It now gets the pushes that restart its timeout each 30 ms of that wait.

## Left open

Both of these keep a pipeline of asyncio redis-py from running twice when its send times out, and each has two histories with the same bytes.

- `full_segment_waits_750_ms`: a lone request that fills one segment, or a pipeline's first, whose next segment was lost.
- `resp2_pipelines_are_refused_on_a_busy_link`: in RESP2, the blocking and the asyncio client log in alike, by their sources. One waits out a slow send, and the other sends it all again.

Running them at once would cure both, and double writes that don't double today.
