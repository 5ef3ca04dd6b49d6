# An idle cluster keeps trying a member on a slow link

**Found by** an independent test of the fixes for slow links, by a model. The last release has it too.

**How it showed.** With no clients, a member with a round trip of 480 ms wasn't sidelined. A config change hadn't ended after 145 s, and `status` gave no cause.

**Cause.** The config change restarts other members, so the slow one's shards need new epochs. Then this repeats about every 5 s:

1. It takes over a second to answer a proposal, so it is left out for 3 s, and a stand-in with no files takes its place.
2. It is up and has missed nothing, so the stand-in is not filled, and it is proposed again.

Only acknowledged entries and rounds are timed, and with no clients there are too few for its score to pass the margin. So it is never sidelined and
emptied. Its shards keep two full copies, which holds the config change.

**Fix.** Three were weighed. The last [was built](../grey-failures.md), for links that have just been slow.

| Fix | Fault |
| --- | --- |
| Count each stall toward the score | A stall doesn't say which end is at fault, so one cut link could get a sound member emptied |
| Wait for a proposal's slow answers, as with 3 zones | Requests wait for a proposal, so in a busy cluster each return would stall them |
| Time idle links with messages of their own | The likeliest, but it changes the evidence in every cluster, and needs long runs to show that no sound member is named |

After `ebb replace` of the slow member, the change ended in 6 s.

**Test.** The script of this name.
