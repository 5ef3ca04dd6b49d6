# After a lost store, a copy that `ebb recover` had passed over was deleted

Found by an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** A member was given up while its host was off, and the store was then lost. When the host returned, its volume was deleted, not set aside.

**Cause.** The mark was only in the store and in the volume's own label, which an absent host can't be given.

**Fix.** The kept members are among the cluster's requests, which every label carries. Adoption takes their union, in any order of hosts, and marks volumes
and tombstones from it. It also takes over the wish to keep volumes that couldn't be named.

The command waits for hosts in three zones to save the mark, as any request does, and now says so if fewer have.

**Cost.** One optional JSON field in the store and the labels.

**Test.** `regressions/loss/lost_store_deletes_given_up_copy.py`.
