# With no orchestrator, two old disks outvote a third whose host is up

Open. **Found by** seed 9071289 of the simulator's default run, on 5c456df58.

**How it showed.** "member 4 could win shard 0" with a log that lacks a committed entry.

| Second | Event |
|---|---|
| 1.29 | The orchestrator loses its store, and stays down for 25 s. |
| 3.17 | The disks of members 4 and 5 are copied. Writes go on being acknowledged. |
| 3.44 | Both restart on those copies, with no marks, as after a reboot. The process of the primary, member 1, stops and stays down. Its host and disk are sound. |
| 4.57 to 19.16 | The shard waits for member 1, as it should. |
| 19.16 | Member 1 counts as lost, and is passed over. Member 4 opens an epoch after entry 253. |

The check speaks only of what could happen, so the seed was run again without it. The epoch became active, and 6 ms later another check failed, as member 4 committed a new entry 254 in place of the old.
So the shard does lose the writes that were acknowledged from 3.19 to 3.44 s. They are still on member 1, which should set them aside and warn when it returns. Neither run got that far.

**Cause.** `third_to_pass_over` spares a lost member only if it is in `awaited_witnesses`. The operator alone fills that set (`plan/src/witnesses.rs`), from the orchestrator's word that the host is ready.
With no orchestrator it stays empty, so a host that is up is taken for a dead machine. The writes were too recent for the coordinators' record to show that the two disks were old.
This follows from [a choice](../one-dead-machine.md): shards go on without the operator too.

**Is it within the fault model?** Its table assumes that snapshots don't go unnoticed on two replicas of a shard, so by that it is outside. But the text below the table says that two old disks lose writes only if the third's machine
is dead, empty or given up, and the runbook says that Ebb waits for a member that can't start on a host that is up. Neither excepts an absent orchestrator, and nor does the simulator's `TwoOldWitnesses`.
Nor is it one of two histories that can't be told apart, since the host could have answered. So it is listed as a lost write.

**Likely fix**, not tried. The host's agent tells the coordinators itself that it is up and holds the member's volume. That keeps both the wait and the unaided recovery. Passing over only on the operator's word
that the host is *down* is simpler, but a shard would then wait for the orchestrator after a power cut that killed a machine.

**Test.** `two_old_disks_wait_for_a_third_on_a_live_host_while_the_orchestrator_is_down` in `crates/sim/tests/quick.rs`, which is ignored.
