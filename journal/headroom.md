# Headroom for a lost zone

## The problem

A refused shrink of 15 members on 300 MiB disks suggested 7 members, and `status` then said that the cluster survives the
loss of 2 zones. With one zone down, 39 shards had no room to be rebuilt, and clients got `OOM`. Admission stopped at 80%,
and rebuilds at 95%, but 80% in five even zones is 100% in four. The runbook's sizing had the same hole.

## What was chosen

`plan/src/headroom.rs` reuses the forecast that admission makes. It gives the lost zone's members no weight, and spreads
the three copies again. It tries each zone, since the largest by members isn't always the worst: a zone takes at most one
copy of the data, however much room it has, and disks differ.

- **Admitted up to 90%, and outgrown at 95%.** With one limit for both, a cluster at the suggested size would warn after
  its next few writes, and the stand-ins' logs would have no room. This mirrors 80% and 85% for moves.
- **Lost members' files stay.** On one machine all zones share a disk, so a zone's loss frees nothing there.
- **Neighbours rebuild too.** My first version took other clusters' data as fixed. But 40 clusters on the same hosts lose
  the zone together, and each would have counted on the same free space: that version sees a fortieth of the growth. A
  neighbour's members now grow in proportion to their bytes. In `headroom_counts_the_rebuilds_of_every_cluster_on_a_disk`
  that is 94% in place of 86%.
- **What a shrink is.** Fewer members than the present target, or smaller volumes. [Two earlier rules](trying-0.6.0-on-old-data.md#what-was-found) let shrinks through. Members of a zone that is
  emptied, and all of whose members are out, don't count, so giving up a lost zone passes, and shedding more with it doesn't.
  A cancel is judged with `Headroom::None`, since the cancel of a growth looks just like a shrink.
- **A shrink that was accepted unmeasured** is held before its first member is marked. I first meant to store a flag for
  that. The operation's origin already says whether it is a shrink, and after a cancel the origin equals the spec, so no
  state is needed. A shrink that has begun is never held: its leavers' data must go somewhere.

## Options that were dropped

| Option | Why not |
|---|---|
| Lower the admission limit to 76% | It is right only for five even zones. Four need 71%, and three need nothing |
| A warning alone | Nobody reads the plan of a rollout over 40 clusters line by line |
| `headroom` as a percentage, or as two zones | The percentage follows from the layout, which is what people get wrong. Two of five zones would keep disks under 54%, and nobody has asked |
| Enforce it only after the finalize | The planner would need the format in both the orchestrator and the operator. Only the key waits, since 0.5.0 refuses a spec with an unknown key |

## Checked

`operator/suggested_size_cannot_rebuild_a_zone.py` now gets 9 members suggested where it got 7, and every shard is rebuilt
after the zone drops. Not checked on real processes: a rebuild that ends
just under 90% beside heavy overwrites, whose garbage the forecast takes as it is at that moment.
