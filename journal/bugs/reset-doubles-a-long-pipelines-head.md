# A reset doubles the head of a long pipeline

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** 27 of 200 pipelines of 1,001 commands ran their first write twice. Before resends were recognised, all did.

**Cause.** By reading, a gateway forgets a pipeline's writes whenever it has caught up, and blocking redis-py sends in parts.

**Fix.** None yet. It could keep the earlier parts' digests for such a library.

**Cost.** It is open.

**Test.** The script `reset_doubles_a_long_pipelines_head`.
