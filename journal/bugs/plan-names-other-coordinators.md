# A plan for several new clusters named coordinators that got no seat

**Cause.** A cluster broke ties among its members by a salt that was made from the other clusters' ids. Every later cluster in the file
changed it. The ids are also random, so a dry run and the request itself differed.

**Fix.** The salt is stored when the cluster is created. It is zero for the first cluster, and a hash of the name for the others.

**Tests.** `later_clusters_do_not_change_which_coordinators_a_cluster_chooses`, and the script `plan_names_other_coordinators`.
