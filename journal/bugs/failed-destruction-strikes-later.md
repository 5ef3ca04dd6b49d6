# A destruction that failed strikes later

**Found by** an independent test of the known bugs, by a model.

**How it showed.** `--destroy-data` exited 1, an older store came back, and clients wrote to the cluster. When the newer store or a keeper that had heard the request returned, every volume went.

**Cause.** The grave had a higher serial than the cluster's unchanged record. That the cluster had gone on was known only in memory. Folders also went before the grave was saved.

**Fix.** No folder goes until the keepers have saved its request in the present term (`check_is_saved`). Each term lists the clusters that it began with, and an earlier term's grave doesn't count against those.

**Rejected.** Renumbering every cluster's record in each term, as Paxos would. It would also erase a saved protection that a keeper's old disk had hidden, and rewrite every label at each failover.

**Cost.** While too few keepers are up, no folder is deleted.

**Test.** `tests/core/destruction.rs` in the orchestrator, and the script `failed_destruction_strikes_later`.
