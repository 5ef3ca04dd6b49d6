# A shrink of 1,000 members did not end on an overloaded machine

**Found by** one outside run, which was stopped at 23% after 10 minutes.

**What was run.** 1,000 members on 100 hosts of one 32-core machine shrank to 600, while three coordinators' hosts retired, under eight `ebb bench --clients 400 --pipeline 8`.
Smaller runs had 200 members on 6 cores. All are single runs beside other work. The stall at 23% itself did not recur, and neither earlier release was run.

| Seen at d32ead0 | Cause | Fix |
| --- | --- | --- |
| 7 learners added and 3 removed | No flapping: 4 joined at the creation and 3 for the retirement, and the 3 old voters left | None |
| At its least pace the drain moved 4 to 6 MB/s, in the smaller run | A machine got six streams, however many members it had. Each copy takes seconds where processors are short. At that rate the outside run's data takes over 10 minutes, so this is the likely cause of its 23% | One stream for every ten members, at any pace |
| `status` couldn't reach the coordinators for minutes | A question was given up after 0.9 s, and its connection with it. A new one took longer still, so no late answer ever showed that they were only slow | A question outlives its caller, and slow coordinators are asked again each second |
| 399 folders were proved again and again for 100 s | The last looks had 0.9 and 1.3 s, and members 1.1 s to answer. A ticket allowed only for slow disks | The last looks, and the one that ends `wait`, allow as much as a proof does. A proof allows for members that wait for a core |
| A new proof lapsed at once | An agent's question that came just before the proof had no last look, and was judged after it | Such a question is refused, and leaves a fresh proof standing |

**Afterwards,** with 2 GiB of data and all but the last fix, the drain took 40 s and every volume was destroyed after 63 s. On d32ead0, under a load that began before the shrink, a quarter of the bytes were left after 110 s.

**The last step.** The leavers' folders went slowly under that load: about 45 of 400 in 50 s, and the rest within seconds of its end. A ticket's grace goes by the round of nonces, which took
under half a second. But the commit and the three last looks each waited a second or two for the leader, so most tickets ran out at 3 s. A folder's last look is now
a *roll call*: it had been a full round of pings, which also waits for retired members that are being killed, and asks again about every shard that is changing hands. One took 2.5 s, and cost 79 folders their ticket. With grace for a slow commit too, no ticket lapsed in three runs, but that widens the promised age of a proof, so it was taken out again. Without it, none lapsed in three runs on an otherwise idle machine. On a busy one about 60 of 80 still needed a second proof, and all were gone after 19 s (two runs). A grace that needs no slow proof was rejected, since it would let any busy machine delete on an older proof.

**Fewer questions.** After the commit, a folder still needed up to five answers from the leader: one for the tombstone, and for each of the agent's two questions the roll call that was running and then its own.
We had meant to give them a way past the leader's queue, but a roll call waits for starved members, which no priority helps. So the steps that can be undone no longer ask: moving the folder aside, and renewing a tombstone's proof.
The roll call after the move decides, as before. The script passes on six cores either way, so it was run on three, on a busy machine, alternately:

| | Of 80 folders, left after 100 s | Lapses |
| --- | --- | --- |
| Before | 71, 0 | 572, 80 |
| After | 0 | 79 |

A second run of the new build never got its cluster created, at a load average of 280. A folder's first proof still mostly lapses there, since its member must be stopped within it too. The price is that a folder may lie aside for as long as a roll call lasts, when a zone has just dropped.

**Cost.** Where more than three members wait for a core, a slow proof's ticket lasts longer, within the same 28 s. A machine with over 60 staying members runs more copies at its least pace. For 5 s after a late answer, a
scrape or a request may wait 5 s more for coordinators that have gone. `status` asks no longer than before unless the leader has answered it. Heartbeats have a new field.

**Tests.** `a_machine_at_its_least_pace_gets_copies_in_proportion_to_its_members`, `a_patient_ping_waits_for_a_late_witness_only_in_a_cluster_that_is_slow`,
`a_question_with_no_last_look_is_refused_and_costs_no_proof_that_is_still_fresh`, and `regressions/outage/slow_coordinators_are_called_unreachable.py`.
`overload_keeps_leavers_folders.py` beside it is for the last step.

## Reading files back for a proof

This lead was harmless as far as it was run. Five members with 1.6 GiB each shrank to four on a disk, under 3,000 requests a second. The proofs took 6 s of the 13, and nobody was judged slow. By the code,
the bytes that are read count in a member's load, which excuses its disk, and a reading that outlasts a proof goes on and is kept for the next. 9 GB a member and a slow disk were not run.
