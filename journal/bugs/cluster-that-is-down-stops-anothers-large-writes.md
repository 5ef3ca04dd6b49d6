# A cluster that was down stopped another's large writes

**Found by** a model's independent test of the [fix for large transactions](large-transactions-pass-the-gateways-bound.md), which had caused it. No release had it.

**How it showed.** One of a gateway's two clusters was down, and 48 of its clients each sent a transaction of 30 MB. The healthy cluster's writes of 1 MB waited for up to 120 s.

**Cause.** Past 384 MiB each event loop's turn is suspended, and only one in the process goes on. That fix counted on requests under way to free memory soon, in two places:

- A cluster with its share under way may not take that last turn. But its client kept the loop's suspended turn, which never runs out, so nobody else in the loop was asked.
- Past 461 MiB, any cluster's requests under way kept all others from the last turn. The script stays just below that, so only the unit test reaches it.

**Fix.** A suspended turn passes to the first waiting client that can take the last one. Past 461 MiB, the others wait only once two clusters have their share under way.
With no such rule at all, each cluster with slow members could add a request of 32 MiB, and the bound would depend on their number.

**Cost.** A second cluster's request may now come on top of the first's, which uses up the margin below 512 MiB. If two clusters are down and hold over 461 MiB between them, a third's large requests still wait for theirs to time out.
A loop with a suspended turn looks through its waiting clients while the last turn is free. Nothing changes within the budget, so we timed nothing else.

| Debug builds, on a crowded machine | Longest wait, s | Writes done | Gateway's peak, MiB |
| --- | --- | --- | --- |
| Before | 120 | 143 | 443 |
| After | 1.3 | 1,137 | 433 |
| After, with both clusters up | 0.8 | 1,106 | 473 |

`large_transactions_pass_the_gateways_bound` grew by 457 MiB, against 463 before.

**Tests.** `cluster_that_is_down_stops_anothers_large_writes` and `a_cluster_that_is_down_keeps_no_suspended_turn_from_another`.
`two_down_clusters_stop_anothers_large_writes` is expected to fail: the third cluster's writes waited 30 s, against 1.4 s with one down. Large transactions alone didn't show it, so it adds 8,000 small writes.
A first form left those half sent. The third cluster then waited 41 s even with only one down, which wasn't traced.
