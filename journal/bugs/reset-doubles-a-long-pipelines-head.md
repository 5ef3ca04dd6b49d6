# A reset doubled the head of a long pipeline

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** 27 of 200 pipelines of 1,001 commands ran their first write twice. Before resends were recognised, all did.

**Cause.** A gateway forgot a pipeline's writes whenever it had caught up, and blocking redis-py sends in parts.

**Fix.** Only a part of up to 512 bytes ends a pipeline. Longer ones are remembered together, for 15 to 30 s. That rests on no version's greeting or timing, so it also covers a redis-py or go-redis that is misjudged.

**Cost.** Long pipelines in a row count as one. So after a reset, a loop that repeats its writes can get `UNCERTAIN` for up to 15 s. Each remembered write takes 8 bytes.

**Test.** The scripts `reset_doubles_a_long_pipelines_head` and `misjudged_library_resends_a_pipeline`, and the test in `connection/resending.rs`.
