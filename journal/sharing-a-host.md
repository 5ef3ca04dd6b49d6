# Sharing a host's copy bandwidth

The mechanism described here has been replaced. [machine-pace.md](machine-pace.md) says by what, and why.

**Problem.** Each leader paces its cluster as if it were alone. Forty clusters start at forty times the budget, their floors add
up, and a cluster with no clients has no limit at all, whatever its neighbours' clients suffer. Nobody knows what a host can bear,
and no process but the orchestrator sees more than one cluster.

| Option | For | Against |
| --- | --- | --- |
| The orchestrator or the agent hands out rates | One place to decide | Repairs must run while both are down |
| A token bucket for the host, under a file lock | Exact | A frozen holder stops every copy on the host, and someone has to choose the rate |
| Fair queueing: a cluster waits when it is ahead of the others | Needs no rate | A cluster with one slow source holds the rest back |
| Divide each allowance by the number of clusters | Simple | A trickle next door halves a large drain |
| **Receivers post their allowances; the largest cluster's is the host's, shared max-min** | No owner, no lock, no setting | Reacts in 250 ms steps; no limit if no copying cluster has clients |

Only the last was built; the others were weighed on paper. The board is one file of fixed slots in `/dev/shm`, read and written with
plain calls. Two members can take the same slot, and a read can be torn. Either costs one heartbeat's accuracy.

A fixed `drainRate` is left out. It is a person's own choice for one cluster, and dividing it by forty would surprise them.

## Measured

`ebb measure neighbours`: clusters of 15 shrunk to 9, each with 1 GB and 500 writes/s, on 15 shared hosts. One run each, with the
volumes on tmpfs and the 32 cores busy with other work. One cluster's budget starts at 1,258 MB/s.

| | Drain, in all | First and last to finish | Worst write p99 |
| --- | --- | --- | --- |
| One cluster | 709 MB/s | 1.8 s | 25 ms |
| Three, sharing switched off | 1,394 MB/s | 2.2 and 2.7 s | 126 ms |
| Three, sharing | 1,114 MB/s | 3.2 and 3.4 s | 47 ms |

The single cluster's figure is low because fixed steps take a larger part of so short a shrink.
