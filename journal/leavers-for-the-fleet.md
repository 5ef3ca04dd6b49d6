# Choosing a shrink's leavers for the whole fleet

**The problem.** Three clusters of 15 on 15 hosts shrank to 10 each, and emptied no host (`fleet_shrink_frees_no_host`). Each cluster took its leavers from the busiest hosts, so the second avoided just those that the first had left.
The runbook's way round, to pause, retire and scale, ignored `--at-once`, and filled members only to destroy them.

| Option | Why not, or why |
|---|---|
| Have each cluster leave the *least* busy hosts | Clusters would follow one another, but also onto hosts that a cluster which isn't shrinking keeps in use, and each rounds its zones by itself. With 54 members in 5 zones, all must round the same zone down, or one host in 36 stays. |
| Solve the packing exactly | It is set packing, in a transaction that holds the orchestrator. |
| **Take hosts greedily, those with the fewest members first** | Chosen. It is exact where hosts are alike. A host is taken if no cluster on it would then need a new member, by the same rounding that admission uses. |

The greedy choice takes small disks before large ones, but knows nothing of room. Instead the real admission is rehearsed with it, and if that refuses, with a first part of it, found by halving. The zones take turns in that list, so a part of it is even. If the clusters' own choices free as
many hosts, they stand, so hosts with one member each still go fullest first. `freedHosts` is read from the rehearsal, not from the wish.

A scale is now always a list of steps, one for each cluster, which are taken at once or by a rollout. `--retire` marks the hosts at once and keeps each cluster on them until its step, which both resizes it and lets it leave.

A person's own shrink during such a rollout first took members from hosts that were to stay, and so moved data onto retiring ones. Those now go first in any shrink.
Disks were first compared in whole GiB, which freed four hosts where five would do (`fleet_frees_its_small_disks`). They are now compared by ratio.

One cluster that shrinks by itself, without `--retire auto`, still spreads over its hosts. Packing costs room and processors, and is of use only to someone who hands the machines back.

Odd members go to the zones whose hosts have the fewest members of other clusters. Ten clusters of 3 used to fill zones a to c with 10 members each and leave two zones empty. They now put 2 on each of 15 hosts.

**Cost.** A scale of several clusters is admitted three or four times instead of once, and a few more times if room is short. For 40 clusters of 90 on 90 hosts, `--retire auto --at-once 4` frees 36 hosts, and holds the orchestrator's core for 2.0 s
(a debug build, on a machine with a load of 80). Nothing changes for the drain: four real clusters of 15 freed 6 hosts for 0.97 times the bytes that their leavers held, through a deletion of every pod (`fleet_hands_its_hosts_back`).
