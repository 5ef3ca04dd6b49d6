# Two groups after a forced recovery, and a copy of a running machine

**Found by** the project's own records. Two cases are closed. **The rest is open**, and can't be closed without giving up something that Ebb promises.

## Closed

**Controllers with no host on their side took requests.** Two of three came back, cut off from the recovered one and from every agent, and accepted a cluster that was then
dropped. Now a leader takes no request while it is in touch with neither every controller nor any host. An agent that has heard of the recovery joins no older group. The cost:
with one controller down and every agent too, nothing can be asked until one of them is back. `regressions/loss/two_groups_of_controllers.py` tests it.

**A member that answered the recovery could go on serving the old side.** It learned of the new lineage only from other members or its agent, and might reach neither. Now the
command tells each member the lineage before it asks what that member holds. So the old side is left with only the members that the person gave up. The cost is one more
connection to each member. `regressions/loss/reached_member_never_hears.py` tests it.

## Open: a side that has all that it needs

Members that were given up, in three zones, go on taking writes from clients on their side. Controllers with a host of their own take requests, of which only those in a
volume's label outlast the meeting. So do controllers that lost their last host under 5 s ago.

Take two runs. In one, the far side is dead. In the other it is cut off. The survivors and their person see the same in both, and the first must allow a recovery, so the second
does. The far side sees the same as if the survivors had died, when it must go on. One of the two "musts" has to go, and each way of doing that was worked through:

| Way | Why not |
|---|---|
| A lease that the recovery waits out | The old majority renews its own lease. |
| A lease from every controller, or from the orchestrator | One dead controller of three would stop the other two, and a database must serve without its orchestrator. |
| A lease from most hosts, which the recovery must win too | Neither group leads once half of the hosts are gone, and an installation must outlive two zones of three. |
| Refusing the command on silence | Dead machines are silent, so it could never be used. It does refuse until the person names them. |

The command is refused if anyone within reach knows of a leader, the later lineage prevails at the first contact, and the other side's logs and copies are set aside.

**Since closed for controllers**, by the [keepers](../record-of-requests.md). `regressions/loss/two_groups_of_controllers_with_hosts.py` gives each group hosts, and either may have most.

**Since closed for members**, by the third way: see [fencing](../fencing.md). `regressions/loss/two_groups_of_coordinators.py` tests it.

## Open: a copy of a machine's memory, at the same address

Whatever a member shows to prove who it is comes from its memory, its disk or its address, and the copy has all three. While each of the two reaches other peers, every message
is one that the original could have sent. A counter in each message, or in each agent's report, would expose them only to a listener that hears both, and only afterwards.
One address on two machines usually means two networks, where nobody does. It takes something that isn't copied, such as the generation id that some hypervisors give. Neither
was built, since neither can be tested without a hypervisor.

**Test.** None on real processes. `a_copy_that_passes_for_its_original_splits_the_history` in the consensus crate shows it.
