# Five cases that each leaver's own limits first missed

Found by a model's independent test of [that rule](../limits-of-each-leaver.md), before its release. The first three are in 0.6.0 too.

| What happened | Cause | Fix | Script |
|---|---|---|---|
| `--hold 5s` on a file of two clusters ended the hour's hold of the one that it left as it was | "Changes nothing but limits" was judged for each cluster alone | Flags that come with a change of several clusters loosen nothing. A rollout's new limits also leave a cluster alone until its turn | `fleet_request_ends_an_unchanged_clusters_hold` |
| A third retirement's open window drained the first leaver six hours early | The second leaver had no window and was given the third's, which came first by member id | A leaver is given a window only if no other has one | `leaver_is_drained_in_anothers_window` |
| A dead member came back while it was being replaced, and lifted every window | Any unplanned leaver with data counted as one that can't wait | A sound one lifts nothing, so it may wait for the others' window | `returning_member_opens_the_window` |
| A deferred leaver's shards moved in another's window | Its successor was made at once, and the coordinators balanced the two | The successor waits for the leaver's turn | `deferred_leaver_is_copied_outside_its_window` |
| After a cancel had kept a cluster on an unlabelled host, no later selector moved it | Only `ebb label` ended that stay | A new selector ends it too | `cancel_lets_a_cluster_ignore_later_selectors` |

Each also has a story in `holds.rs`. The simulator found only the second, since it has one cluster, lets any unplanned leaver lift a window, and watches only excluded leavers' data.

A deferred leaver is still an active member, so it takes part in any balancing that the earlier leavers' drain causes.
