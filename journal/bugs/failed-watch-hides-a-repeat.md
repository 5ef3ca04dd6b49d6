# A gateway aborted a transaction whose token had been used

**Found by** an independent test of the code's design, by a model.

**How it showed.** A repeat whose `WATCH` met a stall was told that it aborted, though the payment had run.

**Cause.** The gateway aborted by itself after a failed `WATCH`, and in a hand-over, without looking at the token.

**Fix.** A transaction with a token takes its failed watch to the shard, as a state that never matches. In a hand-over it gets `UNCERTAIN not run`.

**Test.** `failed_watch_hides_a_repeat`, and `a_repeat_is_never_told_that_it_aborted`.

**Cost.** One more round trip for that abort.
