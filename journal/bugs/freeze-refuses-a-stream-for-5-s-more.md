# A freeze has a stream refused for 5 s more

**Found by** [an independent test of the clients' fixes](../trying-the-clients-fixes.md), by a model.

**Cause.** A connection that is older than a freeze has its next pipeline refused, and ends when its client falls silent. A stream never does, so it was cut after 5 s, as if it might be a paced pipeline.

**Fix.** ioredis, node-redis and redis-rs write a pipeline in one go, and a hand-over already takes 0.8 s of unanswered calls to show a stream. A dismissal now does too, once the gateway has caught up with such a client. Other libraries keep the 5 s.

**Result.** In the script, the last call that failed was made 0.8 s after the thaw.

**Test.** The script of this name, and `a_stream_is_let_go_soon_after_a_freeze`.
