# A full gateway closed writers that gave no name

**Found by** an independent test of stock clients, by a model.

**How it showed.** ioredis 5.6 left large replies unread for 4 s, lost its connection, and resent an `INCR`.

**Cause.** Only a client that named a library was thought able to resend.

**Fix.** Any connection that has written is treated so: its further requests are refused, and its replies spilled. A full gateway's choice of whom to displace follows the same rule.

**Test.** `full_gateway_doubles_ioredis_5`: 2 of 12 counters doubled before, and none after.

**Cost.** A nameless writer that stops reading holds its memory for 30 s instead of 2 s.
