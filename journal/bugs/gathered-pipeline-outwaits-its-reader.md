# A gathered pipeline outwaited its reader, and ran twice

Found by an independent test of the gateway's fixes, by a model.

**How it showed.** 24 blocking redis-py clients shared a link that needed 8 s for their 2 MB pipelines. With no fault, 15 of them counted too high. The fix in `asyncio-pipeline-runs-twice.md` caused it.
For the same reason 24 such loaders of 40 MB filled a gateway with pipelines that had not started, and were refused.

**Cause.** The client's send ended in its own socket's buffer, so its timeout for a reply ran while the gateway waited for the last byte. The head had run already, after a gap that passed for the end.

**Fix.** The blocking client's pipeline runs as it arrives, as it did before. That client sends `CLIENT SETINFO` without waiting for the reply to `CLIENT MAINT_NOTIFICATIONS`, and the asyncio one waits, so the gateway keeps that reply
back for up to 80 ms (`greeting.rs`). A client that doesn't show itself that way is gathered, and its pipeline is refused whole if it isn't there a second before its patience ends. Its patience counts from the first byte.

**Rejected.** Starting every pipeline at a time limit would double the asyncio client's writes. Refusing every one there would fail blocking clients that the last release served.

**What is left.** This rests on redis-py 8.2.1's greeting. If a later asyncio client stops waiting there, it will pass for the blocking one, and `huge_asyncio_pipeline_runs_twice.py` will fail with it.

**Cost.** A connection of the asyncio client or go-redis takes 80 ms longer to open. A gathered pipeline that takes over about 2.75 s to arrive is refused, also from a blocking client that isn't recognised.

**Tests.** `crates/cli/tests/clients/redis_py.rs`, and `regressions/wrong/gathered_pipeline_outwaits_its_reader.py` and `regressions/outage/slow_loaders_fill_the_gateway.py`.
