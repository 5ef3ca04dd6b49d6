# A reboot beside lost disks needs a person

Known from the project's own records. **It is open.** Each case waits safely, and `ebb recover` then loses nothing unless a disk was put back.

| Case | Script, expected to fail | The history that looks the same, and has lost something |
|---|---|---|
| Two of a shard's disks are wiped, and the third's host reboots | `last_copy_reboots` | The third is an old copy |
| Two of five coordinators' logs are wiped and a third's host reboots, or one of three is lost in a power cut | `two_wiped_zones_and_a_reboot` | The rebooted log is an old copy, and only it and the wiped ones had the last commit |
| The power fails while a new cluster has one coordinator, and a member is dead | `power_cut_during_creation` | The seed's log is an old copy, one later voter is wiped, and the dead member is the other |
| The power fails just after `ebb recover`, before the new quorum has grown | None | The founder's log is an old copy, and the later voters' logs are gone |

**Why Ebb doesn't go on.** Each history in the last column is within the fault model or leaves the same disks and answers, so going on would be a guess.

**What we considered, and didn't build.**

- A record of each volume's progress at the coordinators. It trails the acknowledgements, so it can show that a disk is old but never that it is current.
- Asking the marks of the wiped members. A mark is exact, and outlives a wipe if its host doesn't reboot. If it held each shard's last entry, or a coordinator's term and
  last entry, a survivor that reaches it would be proved current. That would cover the first two scripts, where the wiped hosts stay up and nothing is in flight. It
  wouldn't cover a power cut, or a survivor that lacks an entry that was never acknowledged. Today's marks hold only a count of syncs or a checksum, so it needs a new
  format and a write for each shard in each sync. It is the one fix left to try. The audit's `sole_witness` and `recover_empties_shards_when_source_pauses` use this very
  state to reach an impasse, and would have to drop the wiped members' marks too.

**Simulator seed 50039721, at `095d73c`,** is the second case. Replayed with each voter's state printed, voter 2 has its node id but no entry: its disk was put back to the
moment at which it was first called. Voters 1 and 3 have equal logs and no marks. So one of three logs is lost after a power cut, and Ebb waits. The simulator didn't count
an empty log as lost, so its person never ran `ebb recover`. With that counted, the same seed recovers and every promise holds.
