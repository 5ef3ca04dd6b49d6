# Keeping stock clients working

The mechanisms here have since been replaced by [a gateway on each host](gateway.md).

**The problem.** `SCAN` could come up short without an error, `redis-benchmark` survived neither a removal nor a pod's
deletion, and blocking redis-rs needed a new connection. Reading the clients showed why, and one more fault.

| Client | What it does |
|---|---|
| redis-benchmark | Fixes its connections at the start, and needs two nodes. Exits on a closed connection, on a map with an unknown node, and on any error but `MOVED`, `ASK` and `CLUSTERDOWN`. Counts those three as finished requests |
| redis-rs, blocking | Answers a refused connection with its retries, at once and to the same address. Reloads the map only on `MOVED`, from the first connection in its table, and fails the command if that one is dead |
| redis-py | Replaces the endpoint with the members once it knows them. `scan_iter` asks the members in its cached map |
| ioredis | Falls back to the endpoint when it has lost every member |

Measured on 90 members and 1,024 shards, with one writer for each client, on a busy machine (one run each):

| | Before | After |
|---|---|---|
| Shrink to 54: redis-py's worst write | 1,607 ms | 60 ms |
| Shrink: errors for a client that only follows `MOVED` | 1 closed connection | 0 |
| Every pod deleted: blocking redis-rs | 3 errors | 0 |
| New addresses: redis-py | 6 calls in 4 s, half of them errors | 1,064 writes, no error |
| New addresses: blocking redis-rs | 784 of 788 failed, and it never recovered | 20 errors in the first 0.3 s |

A wrong guess: that building `CLUSTER SHARDS` or `NODES` stalls a member. Each takes 0.2 ms with its round trip, so only
`SLOTS` stays cached. Stale maps caused no ping-pong either: no write needed more than 2 redirects.

## Old addresses

All these clients recover if the old address says `MOVED`. The agent is on that machine and outlives the member, so it
keeps a copy of the listening socket, and relays from it to the endpoint. That leaves the open connections, on which a
write sent just as the leaver is killed has an unknown fate. So a member whose removal is verified first passes each
connection to the agent, between two requests. Any other deletion is still a plain SIGKILL.

The first version took the volume's tombstone for the sign of a removal, and never fired: the pod is stopped a step
earlier. Looking for a better sign found a bug. The endpoint ranked leavers last by their ledger records, and was never
sent any.

The audit then saw connections close in 2 runs of 8, always on a member that had outlived its agent: the socket between them had gone
with the agent. A member now also listens beside its marks, and the next agent connects there. Taking the descriptors with
`pidfd_getfd` would need the right to trace a process that is no longer the agent's child.

Queueing on a deleted pod's port might have slowed recovery, since peers wait there too. It didn't: over 24 deletions of 54
pods with new addresses, the median time to converge was 0.24 s, and 0.30 s in an older build without it. Both builds had
one run of over 1.2 s, whose cause was not found.

## A write under way when its member is killed

Only `UNCERTAIN` or a closed connection is true of it, and redis-benchmark exits on both. Answering `ASK` or
`CLUSTERDOWN` would keep it alive with a lie that other clients act on. Resending even a plain `SET` can undo another
client's write. What is left is to find out the write's fate, which takes a record in the same log entry: a receipt.

Receipts need a process that outlives the pods in every request's path. Making the endpoint advertise itself to everyone
would have cost half the unpipelined rate and six sevenths of the pipelined (redis-benchmark `SET` on 15 members, homes in
memory, busy machine: 25,000/s against 48,000, and 92,000/s against 658,000). So it does that only for the user `proxy`,
which needs no second port and which every client can put in its URL.

Receipts are kept for each lane of a shard, not for each client, so they are bounded by concurrency and need no
collection. A pipeline's requests on one key run one after another, since a retry could otherwise overtake.

The independent check found `UNCERTAIN` within a second when pods were deleted in a full cluster: the second copy got `OOM` before its receipt was
read. Reading the receipt first would not do, since the first copy may still be on its way, and run once there is room. Storing every refusal would
have a full disk log an entry for each. So only a write that is both in doubt and refused has its receipt voided, by a write that a full shard accepts.

We looked again for a way to carry redis-benchmark through a deletion without `--user proxy`. It needs its sockets to stay open and each write
under way to get its true reply, and it always has one under way on every connection. Against Redis Cluster 8.8 it exits too when a node is killed.

| Option | Why not |
|---|---|
| The proxy for everyone | A third of the rate on one machine, one machine's worth on many, and every request then needs the control machine |
| The proxy for whoever asks the endpoint for `CLUSTER NODES`, as redis-benchmark does | Its figures would be the proxy's and not the cluster's, unannounced. `redis-cli` would be shown a false cluster |
| The agent keeps a copy of each socket, and answers for the dead member | The requests that the member had read die with it. They would have to be mirrored in shared memory, and every direct write would need a receipt |
| Let a deleted pod finish its requests | A deletion is defined as SIGKILL, and a crash would still end the run |

The docs said that ioredis only waits through a deletion. The first test of that failed in 12 of 30 runs: ioredis won't resend the rest of a
transaction whose first replies have come. Single commands failed in none of 40 runs of three deletions, nor did anything in redis-py.

## Scans

A cluster client's scan is several scans, begun at different moments, from a map of any age. A shard can leave a member
that has not been asked yet for one that has finished.

| Option | Why not |
|---|---|
| Fail a scan that a move crosses | To catch moves between two members' scans, it must also fail scans that begin just after a shrink |
| One member scans everything | The client's map may lack it, and tools expect a member's own keys |
| Remember each scan on the server | Cursors of different scans collide, and pooled clients change connections |
| Answer for every shard led since the connection opened | Built first. It missed keys when the map was older than the connection by over a minute, and when a member lost its disk |
| Answer for every shard ever led from this address | Chosen. It costs repeats, which Redis allows |

The first version kept that history in the process, and marked each cursor with where in it the scan began. A member that restarted
before its turn had forgotten what it led, and a scan found 544 of 600 keys with no error. Counting every shard on its disk mended that,
but not an empty or old disk.

The fault was in bounding the map's age. Nothing in a `SCAN` tells it, so no member can even know when to fail. So the coordinators keep the whole
history, and cursors are plain ranks again. It is by address, since a port can pass to another member. The repeats no longer fade, and the endpoint
is the place for a scan without them.

`redis-cli --scan` at the endpoint used to list one member's keys and exit 0.
