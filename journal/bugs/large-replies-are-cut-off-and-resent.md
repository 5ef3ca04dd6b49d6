# A gateway hung up on replies that were still arriving

**Found by** an independent test of stress and grey failures, by a model.

**How it showed.** On links of 1 Gbit/s, a third of the `MGET`s of 60 MiB failed after 30 s.

**Cause.** Only a whole answer ended a link's 6 s of silence, and sixteen replies that shared a member's link took 8 s each.

**Fix.** Any byte ends the silence, and [large replies take turns](large-replies-pass-a-members-memory.md). At first the turns went by arrival at the member, and 1 of 40 requests starved, since each new copy went to the back. They now go by how long the client has waited.

**Test.** `large_replies_are_cut_off_and_resent`, and `a_link_stays_for_as_long_as_a_long_answer_keeps_arriving`.

**Cost.** None known. Replies that need more of a link than their clients' wait allows still fail only at the end of that wait.
