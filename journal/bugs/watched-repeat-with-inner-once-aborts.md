# Only a whole transaction's token excused a changed watch

**Found by** an independent test of other tests' leads, by a model.

**How it showed.** A repeat of `WATCH`, `MULTI`, `ONCE key token INCRBY` was told that it aborted.

**Cause.** The shard didn't look at the commands' own tokens.

**Fix.** It is a repeat too if every token in it has been used, and it has no write without one.

**Test.** `watched_repeat_with_inner_once_aborts`, and `a_repeat_is_never_told_that_it_aborted`.

**Cost.** A lookup for each token when a watch has changed.
