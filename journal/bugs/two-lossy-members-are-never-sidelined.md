# Two lossy members of five weren't sidelined

**Found by** an independent test of fixes, by a model.

**How it showed.** With 3% of their packets lost, writes fell from 355 a second to about 30 for a minute, and `status` said nothing.

**Cause.** A member had to have 2.5 times the median member's trouble. Half of each sound member's links go to those two, so the ratio was about 2.

**Fix.** For the two worst members it is enough to stand out from the links that neither has. Among five those are only three pairs, which may just have been lucky. The test of chance had taken their rate as known,
and had counted a link between two suspects twice. We ran 300 model clusters of five, for 2 minutes each, in which all links stall alike.

| Rule | Clusters that sidelined a member | Finds two lossy members |
|---|---|---|
| Before | 0 | Not in 90 s |
| Compare the two worst with the other links | 42 | In 3 to 15 s |
| And count each link once | 18 | Not run |
| And allow for how few the other links are | 1 | In 3 to 15 s |
| **And credit those with a quarter of a stall** | 0 | In 3 to 15 s |

With real processes, the first member was sidelined after 4 to 5 s in four runs. Writes were then at 206 to 223 a second from 250, and at 79 in one run that wasn't traced.

**Cost.** The leader keeps one more figure for each link that has been slow. While any is, a review makes one more pass over the links, and another for each zone with a suspect. That wasn't timed.

**What is left.** Among 15 members, one or two that rarely stall are misjudged for 7 seeds of 40, where it was 8. Nearly all of those take over 20 s to find. A lower bar would blame the unlucky, as the table shows.
`stalls_are_judged_rightly_for_any_seed` is still expected to fail.

**Tests.** `outage/two_lossy_members_are_never_sidelined`, `two_lossy_members_of_five_are_sidelined` and `no_two_of_five_are_blamed_for_stalls_all_over_the_network`.
