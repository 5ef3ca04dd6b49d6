# A hand-over reorders ioredis with `enableAutoPipelining` (open)

**Found by** a model's independent test of hand-overs.

**How it shows.** With syncs of 400 ms, unawaited writes changed their order in 2 of 10 hand-overs. With 0.6.0 they did in none of 10, which is too few to call it new.

**Cause,** from the library's code and not from a capture. It keeps one queue for each set of nodes in its map, so calls that were queued under the old map can leave after later ones. No fix was tried.

**Test.** `hand_over_reorders_auto_pipelining_ioredis`, which is expected to fail, and passes now and then.
