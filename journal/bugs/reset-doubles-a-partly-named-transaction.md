# One `ONCE` exempted a transaction's other writes

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** redis-py sent a transaction of one `ONCE` and a plain `INCR` again after a reset. The `INCR` ran twice, 20 times of 20.

**Cause.** The guard against resends skipped a request with any token.

**Fix.** It skips one only if tokens cover all its writes.

**Test.** The script of this name.
