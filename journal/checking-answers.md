# How answers are checked

## The problem

The main job runs 180,000 requests a second over 31 million keys, and counts only if every answer was right. A
linearizability checker needs the whole history, and takes time exponential in the number of writes whose fate is
unknown. Deleting every pod makes thousands of those at once.

Stock clients can't carry a check either. redis-py and redis-rs resend a write after a closed connection, so a
doubled increment would be the client's doing, and would say nothing of the cluster.

## Options

| Option | Why not, or why |
|---|---|
| One request at a time for each key, so that every answer has one right value | At Zipf 1 over 31 million keys the hottest key gets 5.6% of the load, 10,000 requests a second. One at a time at 1 ms or more each, the generator would be the bottleneck |
| Record everything, and give it to a checker afterwards | Memory grows with the run, and the hot keys, which matter most, would have the most open writes |
| Only read back at the end | Misses stale reads, and any lost write that was overwritten later |
| **Check each answer as it arrives against rules that never reject a right one, and run a light recorded load beside it in fault tests** | Chosen. Each covers the other's gap |

## The bench's rules

One thread owns each key, so the order of its own sends and receives is the clock. A value is computed from the key and a
version, and the version can be read back out of it, so a key at rest takes 4 bytes: 124 MB for the main job.

- A read may return a write that is still open, or a value that no *later* request had replaced before the read was sent. A read counts as a write
  of what it saw, so a value can't go back either.
- Every attempt writes a new version. If one that got `MOVED` or `TRYAGAIN` is ever read, that is a wrong answer.
- An uncertain write may take effect at any later time, but once.
- An increment returns more than every answer before its send, no more than the increments that may have
  happened, and never the same number as another.
- At the end every key that was ever written is read under the same rules.

These rules are necessary, not sufficient. They judge each key of an `MSET` alone, and an uncertain increment that
never happened can hide one that happened twice. So fault tests also record 8 clients on pairs of keys, with conditional writes,
deletes, increments and transactions, and `porcupine-rs` checks that history. A pair is retired after 200 calls or 2 uncertain ones, and is
only read from then on, which keeps the search small. A search that runs out of time fails the test.

`crates/check/tests/planted_faults.rs` runs both against a fake cluster. They pass one that only refuses, hangs up and applies
uncertain writes late. They fail one with stale reads, lost or doubled writes, deleted keys that return, or refused writes that apply.

## Keeping the generator out of the figures

- Requests fall due in bursts 1 ms apart, and each connection gets one write for a burst. A timer descriptor wakes the thread, because
  `epoll_wait` rounds up to a millisecond, which would be charged to the cluster.
- After a refusal, one request for each 16 slots is retried every 20 ms, and its success releases the rest. Retrying all of
  them would bury a cluster that is recovering.
- One thread fetches the map for all, 25 times a second at most.
- A connection that has been silent for 250 ms gets no more requests. Held back, they can go to the next primary, and don't end uncertain.

At 180,000 requests a second over 31 million keys and 90 members, the generator took 1.6 cores (42% of it in the kernel) and 179 MiB, in
the first 4 s of a run without a preload, on a 32-core machine that was busy with other work. The profile was flat, with no function above 9%.

## What the tests found

| Finding | Outcome |
|---|---|
| `redis-cli -u redis://:PASSWORD@...` sends `AUTH "" PASSWORD`, so it couldn't use the URL that `ebb endpoint` prints | An empty user name now means the default user |
| Redis 8.8 accepts `SET k v IFEQ x XX`, but not `SET k v XX IFEQ x`. Valkey 9.1 refuses both | Ebb refuses both, and the comparison leaves them out |
| `redis-benchmark` exits when any of its connections closes | No server can prevent that. It is tested while shards move, and started again after members stop |
| `redis-benchmark` takes the endpoint's port for the member that `CLUSTER NODES` calls `myself`. Led to random members, it reloaded the map 133 to 178 times in 10,000 requests | The endpoint's first choice of member is now always the same |
| The blocking redis-rs connection never reloads the map after "connection refused" | The docs say to open a new one after an error |
| With the operator paused between proof and delete, a zone went down and `status` showed it, yet a ticket 273 ms old still destroyed 3 volumes. The orchestrator heard of failures only from agents, and the zone's agents had died too | It now asks the coordinators again before it deletes |

The parser gave the same replies to 500,000 mangled streams whether they came whole or in pieces, and never panicked. That pass is random, not
guided by coverage. 3,000 generated sequences of about 200 commands got the same bytes from Ebb as from Redis 8.8, half of them in RESP3.

Seeds 0 to 70 of the random faults all passed. One of our own expectations was wrong: after the orchestrator's store was put back
to before a shrink, we expected the cluster to grow to the size in the old spec. It keeps the smaller size, which is the last one requested.
