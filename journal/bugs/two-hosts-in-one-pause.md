# A second retire and scale in one pause removed a sound member

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** `pause`, `retire a-1`, a scale down by its members, the same for `b-1`, and `resume` removed a member of
`a-2` and created one in zone b. No data was lost.

**Cause.** The second scale took the members of `a-1` off their zone's count, from which the first had taken them already.

**Fix.** A zone keeps at most its count, and at most its members that aren't displaced.

**Cost.** None.

**Test.** `two_shrinks_in_one_pause_each_go_by_a_retired_hosts_members`.
