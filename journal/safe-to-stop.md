# One judgement of when a host can be switched off

**The problem.** `ebb wait` spoke only for the data. After six hosts were retired it said `converged` with clients still on all six, and a reboot two seconds into a maintenance doubled writes. Patching a fleet took four steps for each host, in a loop that each user wrote.

**The judgement** is a pure function of the store and of one round of pings for each cluster that has a member in maintenance. It reuses the check that admits a maintenance, which takes every such host for off.

- It isn't stored. A stored flag would be cheaper to show, but it would be old evidence as soon as a third member died.
- A host that doesn't report isn't safe, even if it was a moment ago. After a store is put back, only the host itself can show that it has no volume. So a host that has been switched off reads `false`.
- A member in maintenance stays a follower until it goes down, so writes to its shards stall until the failover. Putting a stand-in in its place beforehand would spare that second, but would leave its shards on two full copies for the whole maintenance.

The simulator checks after each step that no member which a shard or the quorum names is on a retired host that is called safe. At each round of pings it checks that the hosts which aren't called safe have a copy and the primary of each shard, a quorum, and three zones.
With hosts judged without regard to their clusters, forced maintenance breaks that check.

**`kubectl drain`** could have meant a maintenance or a retirement. A drained node is expected to stay safe for as long as one likes, and to have no pods, which only a retirement gives. An eviction is answered with 429 until the host is safe, as a disruption budget would. Accepting it at once
would have let `kubectl` return when the pods went, before the volumes and the clients had.

**Rolling maintenance** runs in the `ebb` command, since the user's program has to run where the user's keys are. It finds its batches by halving a zone until a dry run is accepted, so it has no rule of its own. `ssh HOST reboot` returns while the host is still up, so the first version would have unsealed a gateway that was about to die. It now goes on only once each host shows a new boot, or has run on for 8 s.

Those 8 s are a guess, and no fact can replace it: a command that does nothing and one that sets a reboot for a minute later leave the same history until that minute is up. Only its author knows, and says so with `--reboots`, which waits for each new boot.
As the default it would hang every command that reboots only when needed. Without it, the run stopped once a host that was done showed a new boot, so a late reboot met few batches and not all of them.

That still left the guess as the default, and a reboot that came 20 s late met clients. So 0.6.0 has no default. The caller gives `--reboots` or `--no-late-reboots`. The 8 s stay under the second, for `needs-restart && reboot`. Having no default breaks scripts which gave neither, but they stop at once, with a message and before any host is touched.

**What an independent test found.**

- A host that never had a member had no gateway to confirm a seal, so it was never safe, and one spare machine stopped a rolling maintenance. A seal now starts the gateway. Taking a missing report for a seal would have trusted an old store.
- A retired host that was also put in maintenance was called safe with six volumes on it, to someone who was about to hand it back. Retirement now decides.
- When `--for` ran out, the gateway stayed sealed, but the host got its primaries back, and a third zone could be called safe beside two that might still go down. Such a host now stays in the judgement, and its members rest while they are up.
  Prolonging the whole maintenance would have held a dead member's repair back for ever. Counting it at admission too would refuse people who let maintenances run out, as they always could.
  The first version let a drain hang once maintenances had run out in three zones, since a leaver had nobody to hand its shard to (seed 120). The longer rest now gives way to that.
- `kubectl drain` asks for nothing after its list of pods, so a node with only a gateway was merely cordoned. Retiring at every cordon would make a cordon move data. Such a node now lists its gateway as a pod, to those who select by node.
- `kubectl drain` repeats an eviction by the pod's name. The operator's pod keeps its name when it moves, so each repeat retired the host to which it had just gone. Its eviction now only deletes it.

**`ebb rebalance`** is a replacement whose successors' hosts are claimed in advance. A move needs a difference of two members between two hosts of a zone, so a second run moves nothing. Clients are spread when it ends, because a new host has no gateway until it has a member.

**Cost.** Nothing on the write path. A list of hosts pings only clusters in maintenance.

## Two seeds that called a host safe

Seed 4101170 had three zones, and a member that was down when its maintenance ran out. It had no replicas, so it counted as replaced, though nobody had taken them over. It now counts so only while no shard is short.
Of the 50,000 seeds from 5,000,000, on 87a70618, only 5036270 broke a promise, with the same message. Its host had only a destroyed leaver's folder, kept because two zones had frozen as it was to go. The judgement looked at volumes alone, so it asked the cluster nothing.
Such a folder is kept in case the cluster needs it back, so it now counts like a volume. The check is unchanged.
