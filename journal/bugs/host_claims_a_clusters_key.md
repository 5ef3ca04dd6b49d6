# A host got the key of any cluster that it claimed

**Found by** reading the code, while the watch of all objects was being closed.

**How it showed.** A test of the server passed by this very hole: it named a cluster in a gateway's status, and got the cluster's secret.

**Cause.** A host followed every cluster that its gateway's status or a volume's label named, by name and for good. So it also got the key of a later cluster of that name.

**Fix.** A claim counts only if it shows that the host has the key already. A label has the key itself, and a status has a hash of the key and the host's name. Followers are judged anew when a name gets a new cluster.
The store's list of volumes couldn't decide it, since an emptied host's gateway serves on, and must still hear of removed users after the store is lost.

**Cost.** Gateways of 0.4.0 send no proof, so their word counts until the upgrade is finalized.

**Tests.** `a_host_follows_a_cluster_only_once_it_has_a_volume_or_a_gateway_of_it` and `a_label_without_the_clusters_key_gets_its_host_no_volume`.
