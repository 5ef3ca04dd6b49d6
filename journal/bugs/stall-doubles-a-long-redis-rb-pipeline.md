# A stall blocked the send of a long pipeline

**Found by** an independent test of clients, by a model.

**How it showed.** In a stall of 8 s, the start of redis-rb's pipeline of 9 MB ran twice, on a gateway that was otherwise idle.

**Cause.** The gateway took only one window each 1.8 s, which did not wake the sender within its 5 s.

**Fix.** Nameless clients are read at [a least pace](full-gateway-outwaits-nameless-clients.md).

**Test.** `stall_doubles_a_long_redis_rb_pipeline`: 220 appends doubled before, and none after.

**Cost.** That of the pace.
