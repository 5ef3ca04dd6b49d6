# ioredis with its name turned off had a steady stream refused

Found by an independent test of the gateway's fixes, by a model. [An earlier fix](unnamed-asyncio-pipeline-runs-twice.md) caused it, and no release had it.

**How it showed.** Plain ioredis with `disableClientInfo`, logged in as `proxy`, got `UNCERTAIN not run` for over 90% of some connections' writes, on a healthy cluster.

**Cause.** It writes its login and `CLIENT MAINT_NOTIFICATIONS` separately, so it often seemed to await each, as asyncio redis-py does. Its stream was then gathered, and never fell silent.

**Fix.** A nameless client that logs in in lower case isn't gathered. redis-py uses upper case.

**Cost.** go-redis logs in in lower case too, so with its name turned off it is an unknown library again.

**Tests.** `ioredis_with_no_name_is_not_taken_for_the_asyncio_client`, and `regressions/outage/unnamed_ioredis_proxy_is_refused.py`.
