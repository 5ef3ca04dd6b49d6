# Replication: write-all under epochs

## The problem

A write may be acknowledged only when it is durable in 3 zones, and no answer may rest on a clock. The usual tool,
a Raft group for each shard, acknowledges on 2 of 3.

## Options

| Option | For | Against |
| --- | --- | --- |
| Raft for each shard, 3 voters | A library does it | Acknowledges on 2 copies |
| Raft, 5 voters | A majority is 3 | 5 copies instead of 3: two thirds more disk and more bytes to drain. Needs 5 zones |
| Raft, 3 voters, replying only when all match | A library does elections | We would still have to write the hard part, which is replacing a dead third replica within half a second without copying its data. Each group also has timers and heartbeats of its own |
| Chain replication | Each member sends once | Three syncs one after another, where fan-out overlaps them |
| **Primary and two backups, with epochs from one shared quorum** | One sync's latency. An idle shard costs nothing. One survivor has every write | Any replica's failure stalls its shards until the epoch changes, so that change has to be quick |

These were weighed on paper; only the last was built.

## What we changed from the first design, and why

**An epoch opens with an empty entry.** The first design compared logs by "last epoch, then length" and recorded an
activation position. Working through an epoch that takes no writes showed a hole: a tail that the change discarded, and
whose clients were told `MOVED`, could come back from an old disk in the following change, because it is longer. With an
empty entry at its start, every log of the new epoch outranks every log of the old one.

**Promises aren't written to disk.** A seal was going to cost a sync. But a restarted process has a new boot id and so
refuses every earlier epoch anyway, and it acts only on maps that already name its new boot. So an epoch change costs one
sync, for the empty entry, and not two.

**Epochs name disks, not only boots.** The rule "a witness's log reaches the activation position" was meant to rule out
empty disks. It doesn't: an emptied member can be made a stand-in, or get a copy, under a proposal that is then superseded,
and end up with a log that passes that position but stops short of acknowledged writes. With one old disk beside it, that
makes two false witnesses. So a witness must also show the disk id that the epoch recorded, and a store that knows it lost
synced entries takes a new id.

**The activation says what survived.** A primary that is replaced while writes are in flight doesn't know their fate. The
plain answer is `UNCERTAIN`, but a shrink moves the primary of about 4 shards in 10, under load, and every one of those
would fail some writes. Draining the old primary before the seal would add a round trip and a sync to the stall. Instead
the activation carries the last index of the old epoch that the new log kept. Writes up to it succeed; later ones never
will, and are run again or redirected. A read that ran before a surviving write is answered too, since running it again
would let it see a later write of the same pipeline.

**Old data is never traded for a stand-in's log.** The first design had a member keep its old files and log beside a new,
unconnected log. That is two logs for one shard on one disk. Instead only a member with no data becomes a stand-in. One
whose log doesn't connect is reported, and the coordinators pick another or give it a full copy as a learner. The price is
that in a cluster with one member a zone, a member that returns on an old disk holds up writes for the length of its copy.

**Stalls have two limits.** A replica that answers nothing is reported after 1 s. One that answers probes but doesn't sync
gets 5 s, because a shared disk under a drain is slow far more often than it is hung.

## Pipelines and redirects

Clients retry a redirected command after the rest of their pipeline. If a shard arrives at a member between two commands
on one key, the first is redirected, the second runs, and the retry then overwrites it. So a connection that has had a
slot refused gets `TRYAGAIN` for that slot until it pauses for its replies, or for 100 ms at most.

## Escorted epochs

We first judged the stall of a planned change harmless: about 45 ms for each shard, once or twice in a shrink, is under 1% of
requests. That forgot that replies leave a connection in order. A member leads 6 to 10 shards, and a stall of any one holds up
all of a pipelined client's replies from it. The sign was a p99 near 60 ms however slowly the drain ran.

Serving before the activation is one of the known ways to lose a write: the proposal may be superseded, and the next primary looks
only at the old epoch's replicas. But it is safe if those replicas have everything. So a proposed primary may serve while every
replica of the old epoch, in the same boot, also takes part in each commit and confirming round. Sealing any one of them stops it,
and any witness has all its writes. Once the epoch is active the extra replicas are let go.

A primary that only swaps a learner in doesn't stop at all. A handover stalls for one seal and one sync, and the new primary tells the
old one directly what it kept. Failovers are unchanged, since their old replicas aren't all there. In the 90-member shrink, p99
in a typical quarter second went from about 65 to about 45 ms. The price is that writes in flight get `UNCERTAIN` if an escorted proposal
is superseded.
