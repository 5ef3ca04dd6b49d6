# A selector's token sees a namesake's history

**Found by** an independent test of access guards, by a model.

**How it showed.** By creating a cluster with a destroyed one's name, a token read that one's events and audit.

**Cause.** Rows were judged by whichever cluster had their name now.

**Fix.** Such a token sees only rows dated since the cluster's creation. A denial no longer names clusters that the caller didn't.

A clock that stepped back [undid that](set-back-clock-shows-a-namesakes-history.md).

**Cost.** None.

**Test.** The script `selector_token_sees_other_clusters_history`.
