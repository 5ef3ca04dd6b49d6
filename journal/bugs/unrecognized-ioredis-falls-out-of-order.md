# A nameless ioredis loses its order, or hangs

**Found by** an independent test of stock clients, by a model. One `INCR` ran after the next 32. Once it was known by its greeting, its calls waited over 30 s instead.

**Cause.** It got a second redirect. By the code, the wait came from a `READONLY` within its greeting, so that its stopover wasn't recognized, and waited at a barrier for itself.

**Fix.** The greeting may have a `READONLY`, and a new connection at the unlisted port waits for no stopover.

**Test.** The script `unrecognized_ioredis_falls_out_of_order`.
