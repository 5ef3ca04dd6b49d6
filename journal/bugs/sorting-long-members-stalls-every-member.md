# Sorting long members stalled every member

**Found by** a model's independent test of commands.

**How it showed.** A sorted set had 60 members of 17 KB with a common start. One transaction gave them equal scores and
counted them 20,000 times. All members stalled in turn for 30 s.

**Cause.** A sort counted 40 steps for each member, but compares whole members at equal scores.

**Fix.** Two members that are alike in their first 256 bytes count with their length. [The request's time](../request-budget.md)
has a limit too.

**Cost.** Long members with equal scores have their starts compared twice.

**Test.** `sorting_long_members_stalls_every_member`, and `a_sort_counts_the_bytes_that_it_compares`.
