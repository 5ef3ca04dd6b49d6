# A large asyncio pipeline ran three times

Found by an independent test of clients and gateways, by a model.

**How it showed.** With slow disks and no fault, the `INCR` at the head of a 32 MB pipeline of redis-py's asyncio client ran three times.

**Cause.** That client has one timeout of 5 s for a whole send, and the gateway read only as fast as it committed.

**Fix.** A pipeline of that client or go-redis starts only once it has arrived whole (`gathering.rs`), so a send that times out has run nothing. It is whole when the bytes end with a request and
no more come for a while. `gathering-ends-between-packets.md` and `gathered-pipeline-outwaits-its-reader.md` have what was wrong with this fix at first.

**Attempts that failed.** Reading ahead and refusing the rest after 2.25 s still doubled the head of a pipeline that took over 5 s to read. Treating the two clients of redis-py differently failed because they send the same bytes.
Waiting to see whether the client hangs up after 5 s would fail too: asyncio sends all that is left before it closes.

**What is left.** A network that stalls exactly between two requests passes for the end, and no server can tell the two apart.

**Cost.** Such a pipeline doesn't run while it is being sent, and is parsed twice. One of over 256 MiB for a node is refused whole, though the blocking client could have sent it safely.

**Tests.** `nothing_runs_of_a_pipeline_of_redis_py_...` in `crates/cli/tests/clients/giving_up.rs`, and in `regressions/wrong/` the scripts `asyncio_pipeline_runs_twice.py` and `huge_asyncio_pipeline_runs_twice.py`.
