# Each part of a joined command renewed the wait

**Found by** an independent test of a recorded history, by a model.

**How it showed.** With two shards down, redis-py's `DEL` of a key in each took 8.2 s, was sent again, and deleted another client's later write.

**Cause.** The forwarder restarts a client's wait at each reply, but the client gets nothing of a join until its last part.

**Fix.** A reply renews the wait only if no part of its command is still open.

**Test.** `del_across_slots_runs_twice` now gets its error at 4.5 s. `forwarding.rs` has the same on a simulated clock.

**Cost.** A join that takes longer than the client's wait fails, even while it makes progress.
