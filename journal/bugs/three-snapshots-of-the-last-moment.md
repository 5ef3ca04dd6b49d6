# Three snapshots that lack only the last moment

**Narrowed. The rest is outside the fault model. Found by** independent tests of old disks, by models.

**What is impossible.** Ebb can't tell these two histories apart:

1. The power fails everywhere at time T. Every machine boots with a sound disk.
2. A shard's three disks are snapshotted at T. It acknowledges one more write, and the power fails everywhere before any other machine has stored word of that. The three boot from the snapshots.

Every disk then has the same bytes in both, and no memory is left. The first must go on with no person, by the promise of convergence. So the second goes on too, without its write.

Waiting for a fourth machine's disk before each acknowledgement would only make it four snapshots, and a cluster of three has no fourth. Refusing after every power cut would break the first history.
The same holds for two snapshots beside a machine that a person gave up, and for a last log block that is spoilt on all three, which looks like a torn write.

**What wasn't.** This entry used to say that no fix was possible at all. But the argument needs every memory gone. With six other members up, a shard still served an old value from three snapshots,
because nobody had told them: a primary reported its commits every 250 ms to the leader, and once a second to its [neighbours](../only-a-person-gives-up-a-replica.md#evidence).

**Fix.** A primary now tells one neighbour outside the shard, in another zone if it can, in the same batch as it acknowledges the write. A busy one does so every 50 ms. The neighbour reports that once the primary counts as down.
Any one commit after the snapshots exposes them. The shard then waits, and `status` says that its disks are old.

**Cost.** Up to 20 more small messages a second from a member to each of four neighbours, once an upgrade from 0.4.0 is finalized. No write waits for them. We didn't time it.
Two snapshots beside a dead third are now more often known to be old, and then need `ebb recover` where `ebb forget` went on.

**What is left.** Each of these changes would add one witness, whose disk can go back too. The two histories above would then be equal again, so none is in the product.

| Case | It would take |
|---|---|
| The neighbour is cut off or reboots too, or the snapshots lack only the last 50 to 100 ms | Waiting for other members before each acknowledgement |
| The three are back before the primary has counted as down and that is reported, in about 2 s | Asking the neighbours before a shard goes on, and waiting for one that can't be reached |
| Only a gateway stays up, as in a cluster of three members | A position in each reply, which gateways would keep and hand back |

**Attempts.** Each case was then tried. [One patch](../../experiments/attempts/witnesses-speak-at-once.patch) has both changes, which ran apart.

| Case | What showed | What was built |
|---|---|---|
| The last 50 ms of a busy primary | The model serves old disks: `three_old_disks_are_noticed_though_their_primary_had_just_told_of_another_write` | Telling the neighbour at every flush, and not once a tick. The test then passes. It wasn't kept: the word still races the power cut, and the cost at full size is unknown. Six members at 2,000 writes a second used 5.8 to 7.1 s of processor time, against 5.9 to 6.1 s, in three runs each at a load of over 200 |
| The quick return | The model serves old disks if the three start in the same instant: `three_old_disks_are_noticed_though_their_machines_are_back_at_once`. Real processes didn't, when back in 0.2 to 0.5 s. `three_snapshots_return_at_once` waited in 4 runs of 4, and in 8 of 8 earlier forms that let connections close | Neighbours report all that they hear in every heartbeat. The model's test still fails, so only asking them before the shard goes on would do |
| Only a gateway stays up | `three_snapshots_beside_a_gateway_that_stays_up` read the older value at its first run | Nothing. Replies and requests would both need a position, which 0.6.0 can't read |

The two tests of the model and the last script are expected to fail.

**Tests.** `three_disks_that_lack_the_last_moments_write_are_noticed_by_a_member_that_stays_up`, and the script `three_snapshots_beside_a_member_that_stays_up`.
`three_disks_that_lack_only_the_last_moments_write_keep_all_before_it` has the second history, and demands what the first one does: the shard goes on unaided, with every earlier write.

The model's tests of two old disks rested on nobody else knowing of the write. They now cut the links to outsiders while it is made, and demand what they did before.
On real processes either reason for the wait may come. So `late_third.py`, `forgotten_third_loses_its_copy` and one test in `old_disks.rs` accept both, and disks that are known to be old must serve nothing until `ebb recover`.

**The word left after the answer.** On a crowded machine the script still read the old value in 5 runs of 18. We suspected the new batching and the cells, and it was neither. The word was in the same batch as the answer, but the member woke its gateways' links first.
The woken gateway and client then ran, and stopped the member, before it had written to its neighbour. Links to members are now woken first, and 30 runs of 30 pass at a load of 150.
