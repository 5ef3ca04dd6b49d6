# A reply that was kept back made asyncio redis-py run out of connections

**Found by** an independent test of the fixes to the gateway, by a model. The fix in `gathered-pipeline-outwaits-its-reader.md` caused it.

**How it showed.** A new default client that got 2,000 requests a second raised `MaxConnectionsError`, and one with a timeout of 0.1 s never connected.

**Cause.** Each of its connections took 100 ms to open, and it opened more meanwhile.

**Fix.** A gateway keeps back at most 32 such replies at once, and answers the rest at once.

**What failed.** A wait of 10 or 25 ms. Blocking clients in busy threads often take longer over their greeting, so `slow_loaders_fill_the_gateway` failed again.

**What is left.** The wait is now 80 ms, so a timeout of 0.1 s works (`--timeout`), but a shorter one still can't connect without `protocol=2`. The two clients
send the same bytes whatever they are answered, so only a wait tells them apart. At 70 ms `slow_loaders_fill_the_gateway` failed in 1 of 4 runs, on an overloaded machine.

**Cost.** A blocking client that connects in such a crowd passes for the asyncio one, so its slow pipelines are refused. That is safe.

**Tests.** The script of this name. `asyncio_cannot_connect_with_a_short_timeout` beside it [was fixed later](../gateways-that-fail-their-clients.md).
