# Comparing and reading back beside the copies

## The problem

With shards of 2.9 GB, a shrink spent much of its time after the last byte had arrived. [The rig](rig.md) showed both causes.

- A copy was read back only once all of it was there. On disks of 250 MB/s the drain took 12.1 s, and the reading 11.9 s more.
- A copy from another replica than the one it replaces was compared after the move. That read all three replicas, one shard on a member at a time,
  and rested three quarters of the time. With one slow leaver, a simulated drain of 173 s was followed by 458 s of comparisons.

That comparison also had a gap. If a whole set left and one replica sent all three copies, they agreed with each other, and the right replicas were destroyed.

## One reading

Every new table is now [read back before it is used](bugs/new-table-lands-on-old-bad-sectors.md), and that reading is its pass. So a copy, a flush or a merge
leaves the proof nothing to read. The rule for a pass is unchanged: it must have begun after the member heard of the exclusion.

The first version dated a copy's passes by the start of the attempt. Its tests passed, and on the rig the receiver still read 1.5 GB twice. The order to copy had
arrived just before the news of the exclusion. Each part now has its own time.

A pass that is made early in a long drain would lapse before the proof. So once the drain has under 20 minutes left, tables are read again if their passes won't last.

In a removal, a comparison reads from the device and hashes each whole file as it goes, which makes a pass too. It goes at the drain's pace, with no rests. A table that was read back before
its comparison began is still read twice, since nobody knows ahead which copies will need one.

## Whom to compare, and when

A copy has its source's very files, so it needn't be read to be compared. The question is whether the source is right, and that can be asked while the bytes cross.

| Option | Readings | Verdict |
|---|---|---|
| The three new replicas, after the move | 3 | As before. It comes last, and copies of one replica agree |
| The copy and the replaced replica, after the copy | 2 | It comes last too, and a learner would have to take part in a comparison |
| The three old replicas, beside the copy | 3 | The replaced one was passed over because it is slow or busy. It would still read all of its data, so a slow disk would hold the drain as if it had sent |
| The sender's own reading | | It sends files, and replicas' files differ. Only merged rows at one entry can be compared |
| **The source and one independent replica, beside the copy. All three if those differ** | 2 | Chosen |

Only the last was built. Two independent replicas that agree outvote the third whatever it holds, so reading it could change nothing about the copy. The partner is a survivor if there is one, which must be read for
the proof anyway. It is the replaced replica only if no other is independent and well. So a slow leaver usually reads nothing, and if it is the odd one, it leaves unnoticed, with its wrong rows.

The replaced replica stays in the epoch until the answer comes, so it is there to decide a difference. No learner of that shard joins meanwhile. If the source is found odd, its copies are odd too, and take no right replica's
place. The status names them all, and `ebb replace` ends the wait.

If a replica fails meanwhile, an uncompared copy may fill its place, since the shard needs three. It pushes out no other, and the shard is then compared as after a repair. Four such comparisons
run on a member at once, and the status says that the proof waits for them.

All of this waits for format 3. Until then a move is compared afterwards.

## Results

`ebb-measure rig disks --value-size 16KiB --data 400MB --large-size 1.5GB`, one run each. The second was at a load average of 100, and also has the pace by bytes, which slows the drain.

| | Over the roofline | Drain; then reading back, s |
|---|---|---|
| `7852ecfe`, [as measured before](rig.md) | 2.11 | 6.3; 6.3 |
| With one reading | 1.64 | 8.8; 0.9 |

What is left after the drain is about one table of 256 MiB, which is read only once it is whole. In the drain simulator, a shrink with a slow leaver and no other fault leaves no comparison for the end.
Comparisons of real size weren't timed on real processes.

## Putting merges off

Reading each new table back has a price where reads are scarce. One run each, on a busy machine:

| | `long_drain_outgrows_the_runbooks_size`: peak over live data | `merges_outrun_the_proof`: removal; longest stall of a write, s |
|---|---|---|
| Before | 2.32, fails | 31; 0.7 |
| With every table read back | 3.28, fails | 74; 11.6 |
| And 80 MiB of deferred garbage in place of 640 | 1.95, passes | Over 100; 7.0 |

Neither cause was traced. A tree keeps its garbage once any of its tables has a pass, which every flush now gives it, so more garbage gathers. The second script caps reads at 15 MB/s and leaves writes free.
Flushes and merges used to read from the cache there, and now share that cap, so the disks fill and writes are refused. [An earlier attempt](reading-back.md#under-heavy-writes) stalled writes too.

The last row also removed the rules that made room for a proof between merges. [A later entry](putting-merges-off.md) goes on from it.

## What went wrong on the way

- Holding back the whole change of epoch looked simplest. It also held an odd primary's hand-over, so the shard answered no reads, and a random run of faults never ended. Only the learners wait now.
- An odd copy was first held only if its own predecessor was right. In six zones the pairing isn't fixed, and another right replica was dropped.
- When rows went back to the member that they had come from, both had the same origin for ever, and the pair was compared again and again. Random faults found that too.
- A clean round ended the alarm about an odd learner, since it is no replica, and the move then waited in silence. Real processes showed it in 3 of 10 runs. Each round now names it again.
- A round of comparisons waited for every copy, also one that is paused, or complete and waiting for a person. It now waits only for those at work.

## What remains

- A copy that resumes after its comparison takes its source's newer rows unchecked. They are the writes since the comparison, and are [hashed in memory](rows-in-memory.md).
- If two replicas fail before any comparison, all three copies still [come from one](bugs/drain-copies-the-odd-replica.md).
- A slow or failed replica is still repaired from an uncompared one. If that is odd, the shard is in dispute until a person chooses. The right rows are kept.
- An odd learner is not copied again by itself. A person replaces it.
- Outside a removal a comparison still rests, so in a growth a copy from another source waits longer to join.

## A learner and a recall that waited for each other

`a_shrink_does_not_wait_for_a_sidelined_survivor` failed on two seeds of twelve once these changes met the new choice of sources. A shard had two leavers, and a stand-in for a sidelined survivor. Its uncompared learners could fill only that gap, which was in the survivor's zone. The survivor was to be recalled only once no other learner was owed. So the shrink stood still until the survivor was emptied.

Letting a learner in if every other origin's rows would stay mended one seed. In the other, a learner really would have pushed out the only replica of an origin, so it was right to wait. The recall now counts such a learner as waiting for it, which mends both and leaves the rule on learners as strict.
