# A dismissal cut redis-rs's pipelines in two

**Found by** an independent test of clients, by a model.

**How it showed.** Each `SIGTERM` or `CLIENT KILL` under 200 busy tasks ran the start of one pipeline twice, with no error.

**Cause.** A [dismissal](../closing-a-connection.md) spared the refusals to every library that shares one connection. But redis-rs resends a pipeline whole.

**Fix.** Only ioredis and node-redis are spared, and only by name. Refusals alone kept the tasks busy, and the gateway from stopping, for 5 s. So redis-rs gets them only once it has fallen silent. A client that doesn't pause between requests now has 30 s to end its pipeline, and not 5.

**Test.** `dismissal_doubles_redis_rs_pipelines`: 413 increments doubled before, and none after.

**Cost.** One `UNCERTAIN not run` for each busy task of redis-rs. A nameless ioredis gets them too, if it is amid a pipeline.
