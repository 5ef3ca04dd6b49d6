# A refused `WATCH` left no trace

**Found by** an independent test of the code's design, by a model.

**How it showed.** A pipelined `WATCH` got `CROSSSLOT`, and its `EXEC` overwrote another client's write.

**Cause.** Only a `WATCH` that was sent to a shard could be remembered as failed.

**Fix.** The one place that answers refusals records it, as does the dropping of an unfinished request.

**Test.** `refused_watch_lets_exec_run`, and `a_refused_watch_aborts_the_next_transaction_alone`.

**Cost.** A request that is refused for its size before its name has come aborts the next transaction too.
