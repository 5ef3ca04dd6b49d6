# In an upgrade, a cluster that was down held up others' moves of clients

**Found by** a review of the design, by a model.

**How it showed.** By reading, and never on real processes. A new gateway passed no barrier for any cluster until the old process had ended, which waits for its last request.

**Cause.** The end of the channel was the only sign that a cluster's connections had all arrived.

**Fix.** The old process says so for each cluster. One of 0.4.0 doesn't, so the upgrade from it still waits for as long as a request can be under way.

**Cost.** One message for each cluster.

**Tests.** `one_clusters_succession_ends_while_anothers_goes_on`.
