# An isolated gateway keeps ioredis

**Found by** an independent test of clients, by a model. ioredis had not moved after 50 s, where 200e88c9 took 13.

**Cause.** A late pilot needs its successor's word, which an isolated gateway never gets.

**Fix.** If the successor is silent, one write is refused, and the next lone one is redirected. It moves after about 24 s.

**Test.** The script `isolated_gateway_keeps_ioredis`.
