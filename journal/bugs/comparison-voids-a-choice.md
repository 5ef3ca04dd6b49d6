# A comparison voided a choice among replicas

**Found by** `retirement_chooses_among_differing_replicas`, which failed in one run of four.

**How it showed.** A person chose among three differing replicas with `ebb replace`, and ran `ebb compare` next, as the manual says. The shard went on waiting for a choice. Nothing was lost.

**Cause.** A choice [counts only until the next round ends](choice-counts-for-a-later-dispute.md), and the coordinators take it only once its member is excluded. That waits for a new member to start, which takes longer than
a small round. With the cluster paused between the two commands, 2 runs of 2 failed, and none of 2 without the comparison. Of 4 plain runs, the 3 that failed were those whose first round had ended before any copy.

**Fix.** No round begins while a choice is on its way, whether a person asks for it or it is the daily one. `ebb compare` waits, and says why. When a choice counts is as it was, so the fix can't make a wrong one count.

| Option | Verdict |
|---|---|
| Let a choice count whenever the verdict is the same | A dispute that ended and came back looks the same |
| The coordinators keep the round since which the verdict has stood | Exact, and it would cover a round that is under way. But the map and the observation would both need a new field. And two damaged replicas can be in dispute twice under one verdict |
| Only the leader keeps that, and the operator sends every choice | The operator would send a void one for ever, and one of two checks would be gone |
| Pass a choice on before the exclusion | It only shortens the race |
| Date the choice by the round that `ebb compare` begins | It would wait for that round, which may wait for the shard |
| Begin no round meanwhile | Chosen |

**A wrong guess.** The first version waited only while the leader named the dispute. It passed its test in the operator's stories, and failed 3 of 6 runs on real processes: a leader names no dispute while its plan is out of date, which
`ebb replace` makes it. A verdict against three now counts as a dispute, unless the leader says otherwise. The wait ends at the latest when the member has no replicas, since its removal needs a round.

**What is left.** A round that was under way at `ebb replace` can still end first. So can one during a choice against two damaged replicas, if the leader is planning. `status` then asks for the command again.

**Tests.** `comparison_voids_a_choice`, and `no_round_begins_until_a_choice_has_been_taken` in the operator's stories.
