# An equal call passes for a redirected one

**Found by** the work on [a port for pilots](../a-port-for-pilots.md). Three `INCR`s got 3, 5 and 4.

**Cause.** At a main port the two calls look alike.

**Fix.** A ticket that an unknown library uses there turns void, so the next equal call is refused. [Moving clients by facts](../moving-clients-by-facts.md) has the cost.

**Test.** The script `unrecognized_ioredis_follows_late`. The tests of `moves/tickets`, and the simulator's latecomer, check the rule.
