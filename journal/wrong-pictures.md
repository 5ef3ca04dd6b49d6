# Acting on a wrong picture

The orchestrator and the agents trusted what they last knew. Six faults came of that, each found by a script on real
processes. Nothing here was a question of speed, so the options below were weighed by counter-example and not measured.

| Fault | Cause |
|---|---|
| An old store stopped a cluster that had taken a destroyed one's name | Whoever was in the store first kept the name, and an agent killed any pod that wasn't listed |
| Labels overwrote a spec that an old store had accepted, and an old store restarted a deleted cluster | Generations were compared, but an old store uses the same numbers again, and a deletion didn't raise one |
| A lost store carried out paused shrinks | Labels held no pause, and the operator's first order made the coordinators forget theirs |
| A copied machine ran its member although it was refused | An agent resumed its pods after 1 s whatever it was told, and 5 s of silence freed a host's name |
| A host deleted a folder 9 s after its proof, with three zones down | A tombstone was an order with no end |
| Both hosts of a zone could be retired | Only clusters with a volume on the host were asked |

The last one looked like a race between two requests, and wasn't. Requests were always judged one at a time. The outcome
depended on whether the operator had yet put a volume on the second host. The script failed 1 run in 9 before the fix, on
a loaded machine, and 0 in 40 after it.

## Which request is later

[The record of requests](record-of-requests.md) has replaced this design.

| Option | Why not |
|---|---|
| The higher generation | It is the fault |
| The time of day | No right answer may rest on clocks |
| Refuse requests until every host has rejoined | A host that is gone would block them for ever. We wait 5 s, which settles the usual case |
| One version vector for the cluster | A `pause` sent to an old store would then outrank a later spec that it had missed |
| One vector for the spec, one for the pause, and one for each host | Chosen |

If two vectors are unordered, the store's spec stands, since that request was made after the store was put back. A pause
stands if either side has one. A request that changes nothing must still count, once in each run. Otherwise asking an old
store for the size that it already has would lose to the labels.

Labels lag, so a command's reply now waits until one host has saved it, and the operator asks the coordinators for their
copy of the pause before it sends any order. We considered waiting for a majority of the hosts, both there and before the
operator decides anything after a restart. That would freeze repairs whenever half of the agents are down, to cover a case
that needs an old store, a lagging label and the one current host away, all at once. That case remains.

The gate after a restart covered the operator's writes, but not its orders to the coordinators. With the gate off, the
simulator destroys a member during a pause on its first seed.

## Namesakes

A cluster lists the destroyed clusters of its name, so any label of the later one settles the matter. For unrelated
namesakes we tried to think of a rule, such as "the one that runs" or "the one with more volumes". Each can be wrong, and
being wrong stops a live database. So both run, and a person decides.

Our first version had a hole that the simulator found on its first seed. Once one host had brought the set-aside cluster
back, the other hosts saw a store that knew the cluster but not their pods, and killed them. A set-aside folder now names
its cluster, and its member is left alone until its host has rejoined.

A host notes each cluster that it has seen destroyed. An old store only stops such a cluster. Deleting on that evidence
would destroy a backup that someone had just restored.

## Late deletions

| Option | Counter-example |
|---|---|
| An expiry time in the tombstone | Clocks disagree |
| The agent asks, and times the answer on its own clock | A paused machine's clock can stand still |
| The agent asks, and then deletes | It is paused between the two |
| The agent moves the folder aside, and then asks | Safe, but a late host's folder leaves its place for a moment, or for as long as a pause lasts |
| Ask, move aside, ask again | Chosen. The move lies between two consents, and is undone without the second |

A pause after the second consent delays only the freeing of space. Each question also takes a fresh look at the
coordinators, so a zone that has just gone voids the ticket whatever the orchestrator's clock says.

We kept `destroyed` where it was, and didn't move it to when the folder goes. A host that never returns would otherwise
keep a removal open for ever. The folder's fate is a field that is worked out when the ledger is read.

## Copied machines

The machine's id and any file that we write are copied with the disk, and the boot id changes at each reboot. The
fingerprint is therefore the network cards' addresses, with the inode and birth time of the host's folder.

A lease that members must renew would make a takeover automatic, but then the database would stop when the orchestrator
does. So a takeover needs evidence or a person's word.

That left two ways to give one member two processes, both where the orchestrator can't help.

**A wrong `--take-over`.** Shards were safe: the leader keeps one session for a member, and an epoch names one boot. Raft was not. The leader vouched for the
copy as for any rebooted voter, and the original kept its vote. With each on one side of a partition, both sides of three voters committed, which
`a_copy_that_passes_for_its_original_splits_the_history` shows.

| Option | Against |
| --- | --- |
| Drop messages from any boot but the one in the map | A restarted voter must vote before it can register |
| Have each rejoin fence the earlier process | Every message and the log would carry a vector of incarnations |
| A new node id after every reboot | A power cut would lose the quorum |
| **A new node id for a log that was taken over** | Taking over most coordinators at once needs `ebb recover` |

The swap of a wiped voter already moves a vote from one id to another, so at most one of the two holds it at a time. The log is kept, for a recovery.
With both running for 15 s, the original kept its session and its vote, and the copy got neither. `status` said only "converged", so it now compares each member's
address with its host's.

**A copy of a machine's memory.** It has the same boot ids and marks, so no peer can tell. But it has no connection, and can't be dialled. A member now checks
after each connect that its machine still has the address that it listens on. Binding the source address would say the same, at the cost of a port for
each connection. A copy with the same address, or a kernel that allows binding to any, defeats this.

## The simulator

Its agent was a rewrite of the real one, and its operator had other timings. Both now run the shipped code. Twelve guards
cover the rules above. When they were added, the loss of each was caught on the first or second seed of its scheme. With all
guards on, nine schemes passed 150 seeds each, and two later ones 60 each.
