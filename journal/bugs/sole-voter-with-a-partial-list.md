# A first coordinator's oldest log led alone, past members that its list lacked

**Found by** a model, reading the trace of the simulator's seed 920013753. That reading was wrong: the seed shows [another bug](old-store-erases-the-voters-names.md).
This one is real too, as directed tests show. It hasn't been tried on real processes.

**How it showed.** The seed is back on its very first log, which names no other member. Its host lists only two more, which hold nothing. It led beside the working quorum, and two logs had different entries at one index.

**Cause.** A sole voter must hear from every member, but took them only from its log and its own host's list. Answers carry the voters that other hosts name.
It used those names to distrust an empty answer, and never to ask anyone. So a named voter that it didn't list counted for nothing.

**Fix.** It also waits for each voter that any list names beside others. A name that stands alone doesn't count, since it may be that of a seed whose host died before it ran.

**Cost.** None for a creation, since lists name several voters only once the quorum has grown. No format or message changed.

**Still open.** Every host in reach may have a list from the cluster's first moments, with the store as old, lost or away, and every member on that list may hold nothing. The seed can't tell these apart:

1. Some hosts die before their members listen. The power fails just after the seed has started the quorum.
2. Those members start, and take the votes and the data. Every other machine goes back to that first moment, and is cut off from them.

**The rule that was rejected.** A sole voter could wait for as many members as the cluster was created with. In the first history it would then wait for good, even for one dead host:
its log has no zones or disks yet, so it can't [do without one zone](power-cut-during-creation.md), and nothing replaces a member with no leader. A new cluster would need a person after two ordinary faults.

**Tests.** In `crates/coordinator/tests/simulation`, `a_sole_voter_waits_for_voters_that_only_another_hosts_list_names` fails without the fix.
`after_a_power_loss_a_new_cluster_does_without_members_that_never_listened` has the first history. `a_sole_voter_waits_for_the_last_intact_member_though_no_list_names_it` has the second, with the same log, list and answers, and is expected to fail.
