# Seeing what clients see

**Problem.** In a trial of a year's operations, by a model, nothing could name a hot key or a slow client. Latency was known only inside members, and a cluster that answered nothing in time was `converged`, with no warning.

## Where to count

Gateways count, since only they see retries, held requests and clients. Each request adds to its command's histogram and its shard's count, and is compared with the slowest. Keys and clients are sampled, half as often after each 128 samples
in a period. A sketch of frequent keys would have hashed every key, and a fixed rate would have seen nothing of a light load. The gaps are uneven, or they would fall in step with a client's loop.

By `perf`, with 64 clients 64 deep on five members and a busy machine, that takes 0.2% of the gateways' and members' processor time for `SET`, and 0.7% for `GET`. Of the gateway's own it is 0.9% and 1.6%. In a later profile, those functions' own time was 0.1% and 0.3%, on four shared cores. Throughput wasn't compared, since the machine's noise was far larger.

Valkey's slow log keeps the latest requests over 10 ms. Under the main job nearly every write is one, so that would show only the last millisecond, and describe every request. Ebb keeps each minute's slowest.

The pace of copies could have had the gateways' figures through their check-ins and the leader, a second late and for the whole cluster. Instead each request carries its age, so a member counts it from its arrival at the gateway.

## How to ask

| Option | Verdict |
| --- | --- |
| The command dials each gateway as a client | A full gateway refuses it just when it is needed, and a firewall may |
| Each gateway keeps a long poll open | One more connection for each host, and those already limit a fleet |
| Everything in each report | Megabytes every 2 s that nobody reads |
| **The inquiry is the reply to the next report** | Built. It takes up to 2 s |

The page's hour is summed from the same reports, in the orchestrator's memory. Storing it would put a write every 10 s into the store, for what Prometheus does better. It costs one question to each cluster's leader every 10 s, for the bytes left to move.

A test puts every query of the Grafana dashboard to a real Prometheus, and requires data. The dashboard has not been opened in Grafana.

`SLOWLOG` gives requests of over 10 ms, and each of a gateway's threads keeps its 16 slowest of each minute. `ebb top` counts a request for its first key, even if it was refused.
