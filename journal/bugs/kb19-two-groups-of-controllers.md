# Two groups after a forced recovery, and a copy of a running machine

**Found by** the project's own records. **Both are open**, and neither can be closed without giving up something that Ebb promises.

## A recovery beside controllers that are only cut off

The older majority leads on its own side until it hears of the recovery, and what it accepts meanwhile is dropped then.

Take two runs. In one, two of three controllers are dead. In the other they are cut off, with some agents. The survivor and its person see the same in both, and the first
must allow a recovery, so the second does. The two that are cut off see the same as if the third had merely died, when they must go on. So both groups lead. One of the two
"musts" has to go, and each way of doing that was worked through:

| Way | Why not |
|---|---|
| A lease that the recovery waits out | The old majority renews its own lease. |
| A lease from every controller | One dead controller of three stops the other two, which is what three are for. |
| A lease from most hosts, which the recovery must win too | Neither group leads once half of the hosts are gone, and an installation must outlive two zones of three. |
| Refusing the command on silence | Dead machines are silent, so it could never be used. |

The coordinators are the same, with members for agents. What can be done is done: the command is refused if anyone within reach knows of a leader, the later lineage prevails
at the first contact, and the other log is kept.

**Test.** `regressions/loss/kb19_two_groups_of_controllers.py`, expected to fail.

## A copy of a machine's memory, at the same address

Whatever a member shows to prove who it is comes from its memory, its disk or its address, and the copy has all three. While each of the two reaches other peers, every message
is one that the original could have sent. A counter in each message would expose them only to a peer that hears both, and peers that hear only one are the case that
loses writes. It takes something that isn't copied, such as the generation id that some hypervisors give. That was not tried.

**Test.** None on real processes, since it takes a hypervisor. `a_copy_that_passes_for_its_original_splits_the_history` in the consensus crate shows it.
