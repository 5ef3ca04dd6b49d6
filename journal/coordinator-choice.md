# Choosing coordinators

A valid set has the specified size, spans enough zones, and gives no zone a majority. Every change of the set costs a
catch-up and a joint-consensus round, so among valid sets we want the one that changes least, and planning again must
change nothing.

## Options

| Option | Verdict |
|---|---|
| Keep the set while it is valid, else pick a new one by id | Simple, but one leaver can unseat all five |
| Keep every incumbent, then fill up | Wrong when `coordinatorZones` rises: incumbents that share a zone can leave no seat for the new zones |
| Search all subsets | 8 × 10^12 for 5 of 1,000 members. It serves as the reference in tests |
| Greedy over ranked members, with a budget of seats that may share a zone | Chosen |

Only the last two were built. The valid sets are the bases of a matroid: a zone has at most `coordinators / 2` seats, and
at most `coordinators - coordinatorZones` seats are not the first in their zone. Greedy choice is optimal on a matroid
for any ranking, so the policy can be a ranking and nothing else: incumbents, then other live members, then dead voters,
then leavers.

Ranking dead voters and leavers last, rather than leaving them out, removed two special cases. With a zone down and no
spare, its dead voter is simply the best candidate for that seat, so the set stays. And a leaver in another zone can
still hand over its seat meanwhile, which "find five live members or change nothing" would have blocked.

## Evidence

Each test run compares the choice with brute force on 5,000 random layouts of up to 13 members in up to 7 zones. It
must find a set exactly when one exists, with the same ranks as the best subset. Another 5,000 check that planning again
changes nothing.

For 1,000 members in zones of 400, 250, 200, 100 and 50, shrinking to 600, in the dev profile (`opt-level = 1`) on a busy
32-core machine:

| Work | Time |
|---|---|
| Choosing among the 605 candidates (one run) | 0.10 ms |
| The whole step that picks and marks 400 leavers (median of 21) | 1.4 ms |
| A step during the drain | 1.1 ms |
| Admission with its preview | 2.3 ms |
| `status` | 0.9 ms |

## Patience

A voter keeps its rank through 15 s of silence. That is a judgement, not a measurement: it is well above a pod restart
and the outages of a member that flaps every few seconds, and five voters can afford one absence for that long. The
silence must be unbroken, so a flapping member never adds up to it. A member that is still joining gets 2 s, because the
whole change waits on it. Maintenance stops the clock.
