# Large writes can go unread for a minute (open)

**Found by** the generator `writes_at_the_limits`, with `SEED=7008`.

**How it shows.** 128 clients write the largest values to eight slots, on disks of 600 MiB. Up to six of them time out after 60 s, nearly always while they are still sending. No bound on memory or room is passed.

**Cause.** The cluster is slower than its load, and a client that has sent `CLIENT NO-TIMEOUT ON` waits instead of being refused. We traced one run, at a load average of 260 on 32 cores:

| | |
|---|---|
| What the clients sent | 888 MiB in 67 s, or 13 MiB/s |
| What crossed all TCP connections | 1,721 MiB |
| Each member's thread for requests | Ran for 7 to 12 s, and waited for a processor for 39 to 50 s |
| Free space | Mostly 200 to 340 MiB |

In another run, garbage reached 208% of the live data, so writes were also held to the pace of compactions. The gateway's buffers are full of such writes for up to 30 s each, and it reads the next only as they end.

**Wrong guesses.** We suspected that a slot's later writes were resent without end behind one that waited for room, and that a wake-up was lost. But some requests ended in every 3 s until the last had.

**The attempt.** The line for the gateway's buffers forms anew whenever they have had room, so an old request can lose its place. [`oldest-request-has-the-gateways-turn.patch`](../../experiments/attempts/oldest-request-has-the-gateways-turn.patch)
keeps the line in the order of each request's first wait. With it two clients timed out, in one run at a load average of 270. Without it, four runs had one, six, none and one. That shows no gain, so it wasn't kept.
At that rate even a fair line is about a minute long.

Counting the unread time toward a request's 30 s was only weighed. It would bound the wait, but refuse the bulk loads that now wait for their turn.

**Test.** That seed. It held once at a load average of about 110, and wasn't run on a machine with cores to spare.

## The generator's check of waits

It left out the longest wait for a processor of any member. Now it leaves out only that of the replicas of the key that was read, as the map of that moment has them. The bystander must also get no error.
Failovers are checked in a shrink too, as any sampled map in which a shard has under three full replicas.

## Fresh seeds

These are the first runs of debug builds, at a load average of 110 to 380 on 32 cores. Of the seeds 8101 to 8124, 19 held and five failed. 8101, 8103, 8106, 8108, 8110 and 8124 had `CLIENTS=1`.

| Seed | What failed | Later runs |
|---|---|---|
| 8107 | A read waited 0.60 s beside its replicas' waits for a processor, and 17 shards [failed over](one-writer-fails-shards-over.md). The cause is unknown | One, which held |
| 8110 | Such a wait of 0.89 s | One, which held |
| 8115 | Such a wait of 0.56 s | None |
| 8117 | With full disks and 128 clients, a disk [reached 0 MiB free](followers-pass-their-floor.md). Deletions worked 1.0 s after the load | Two, with 15 and 41 MiB left |
| 8122 | Such a wait of 0.53 s | None |

No member passed 246 MiB, and no gateway grew by over 363. The check doesn't leave out the gateway's or the client's own wait for a processor, which may explain the long waits.
With nothing left out, only one of the 14 runs with one client kept every read within 0.5 s. So that target is still to be shown on a machine with cores to spare.
