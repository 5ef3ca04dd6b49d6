# A slow move reorders a stream of equal calls

**Found by** runs of `slow_gateways_hand_over_reorders_writes` and `generators/hand_overs` on an overloaded machine. **It is open.**

**How it shows.** With 150 ms of delay, an unawaited `INCR` of node-redis or ioredis ran 240 to 590 calls late, in 4 of 9 runs. With no delay, at a load of about 300, a stream of node-redis with RESP2 lost its order once in 84 moves.

**Cause.** It wasn't captured. It fits [the timers that are left](../moving-clients-by-facts.md#what-is-left): at a main port an equal call can use a ticket, and the real one is refused only for 500 ms from the first refusal.

**Attempts that failed.** A client that isn't a pool now counts as staying only 10 s after its notice, so that calls which were already on the wire get no void tickets. We kept that, but node-redis lost its order in the next run.
We then refused all of a notified client's writes in place of redirecting them. One of three runs at 250 to 450 ms still failed, as without it, so we took that out. Its errors suggest that it had a pilot and no notice.

**Not tried.** Refusing equal calls until the real one has come. Nothing shows when it has, so that would stop the counter for good.

**Test.** The script `slow_gateways_hand_over_reorders_writes`, which is now expected to fail.
