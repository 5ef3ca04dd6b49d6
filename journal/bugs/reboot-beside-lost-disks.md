# A reboot beside lost disks needs a person

Known from the project's own records. **It is open.** Each case waits safely, and `ebb recover` then loses nothing unless a disk was put back. A [power cut during creation](power-cut-during-creation.md) no longer waits.

| Case | Script, expected to fail | The history that looks the same, and has lost something |
|---|---|---|
| Two of a shard's disks are wiped, and the third's host reboots | `last_copy_reboots` | The third is an old copy |
| Two of five coordinators' logs are wiped and a third's host reboots, or one of three is lost in a power cut | `two_wiped_zones_and_a_reboot` | The rebooted log is an old copy, and only it and the wiped ones had the last commit |
| The power fails just after `ebb recover`, before the new quorum has grown | The test `a_power_loss_just_after_a_restart_by_force_...` | The founder's log is an old copy, and the later voters' logs are gone |

The third case was also tried on real processes, by killing them all and dropping their marks at four moments of a recovery. Before the quorum had grown, and again before the shards'
decision, the cluster waited and `status` named the command, whose second run brought back every write. At the two later moments it went on by itself.

**Why Ebb doesn't go on.** Each history in the last column is within the fault model or leaves the same disks and answers, so going on would be a guess.

**What we considered, and didn't build.**

- A record of each volume's progress at the coordinators. It trails the acknowledgements, so it can show that a disk is old but never that it is current.
- Marks that survive a reboot. See [two old disks](two-old-disks.md): they would need a second disk and a second sync, and a snapshot of the machine would take them back too.
- Asking the marks of the wiped members. They now hold each shard's latest *commit*, which [exposes old disks](two-old-disks-beside-an-empty-one.md). To prove a survivor current they
  would need each shard's *last* entry, written before it is acknowledged, and a coordinator's term and last entry. That is sound for shards, and is the one fix left to try. It is narrow:
  - Both wiped hosts must have stayed up, and the survivor must have every entry that was in flight. Under load some shard would usually still wait.
  - It needs the coordinators' half too for `two_wiped_zones_and_a_reboot`, and that half has a trap. Comparing logs moves each counted voter to a later term. A voter whose disk was only unmounted
    can return, match its mark, and acknowledge entries in its old term. So its successor must first void that mark, and a disk that returns then counts as damaged, where today it is whole.
  - The audit's `sole_witness` and `recover_empties_shards_when_source_pauses` reach their impasse through this very state, and expect it. No rule passes both them and `last_copy_reboots`.

**Simulator seed 50039721, at `095d73c`,** is the second case. Replayed with each voter's state printed, voter 2 has its node id but no entry: its disk was put back to the
moment at which it was first called. Voters 1 and 3 have equal logs and no marks. So one of three logs is lost after a power cut, and Ebb waits. The simulator didn't count
an empty log as lost, so its person never ran `ebb recover`. With that counted, the same seed recovers and every promise holds.
