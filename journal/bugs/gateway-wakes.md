# A gateway that woke went by events from before its pause

**Found by** a test in CI that failed now and then, traced by a model.

**How it showed.** A write from a connection that was closed while the gateway was frozen overwrote a later, acknowledged one.

**Cause.** A stop takes effect as `epoll_wait` returns, so the loop woke with a request's event and without its hang-up. `ebb chaos freeze` exposed that by returning before every thread had stopped.

**Fix.** After any gap of over 100 ms the loop polls again before it serves, and a round breaks off for that. `ebb chaos freeze` waits for every thread.

**Test.** `gateway_wakes`, in six copies on two cores. Its finder saw 108 of 161 rounds fail on 200e88c9.

**Cost.** A reading of the clock for each step of a round, and one more poll after an idle spell.

A request that had been handed to its link before the pause has started, and may still run.
