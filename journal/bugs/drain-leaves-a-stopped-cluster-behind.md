# A drain leaves a stopped cluster behind

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** `kubectl drain` exited 0 on nodes that held every copy of a stopped cluster. It also did with a silent agent, and with `--disable-eviction`.

**Cause.** A drain waits only for pods, and the eviction of a pod that had gone guessed which host to wait for.

**Fix.** A cordoned node always lists its gateway as a pod, which is evicted only once the host is safe to stop, and can't be deleted. The guess is gone.

**Cost.** `drain --disable-eviction` fails.

**Test.** `a_drain_fails_while_its_node_has_data_that_it_cannot_move`, and the script `drain_leaves_a_stopped_cluster_behind`.
