# An isolated gateway keeps ioredis

Open. **Found by** an independent test of clients, by a model.

ioredis had not moved after 50 s, where 200e88c9 took 13. A late pilot needs its successor's word, which an isolated gateway never gets.

**Test.** The script `isolated_gateway_keeps_ioredis`, which is expected to fail.
