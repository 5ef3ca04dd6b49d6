# A pipeline that met the 64 MiB stop ran twice

Found by an independent test of clients and gateways, by a model.

**How it showed.** With no fault, redis-py sent an `INCR`, 100 large reads and 100 large writes, and the `INCR` gave 2.

**Cause.** It reads nothing until it has sent everything. The gateway stopped reading at 64 MiB, so the send timed out.

**Fix.** A library that times out is left unread for half its patience at most (`hold.rs`). The gateway then reads on, and answers `UNCERTAIN not run` until it has caught up.
It keeps only a count of those replies.

**A design that was dropped.** Spilling to disk would refuse nothing, but a hung disk would then freeze the gateway.

**Cost.** The blocking client used to get a pipeline of any length through, if the replies were small. It is now refused past 64 MiB and what the cluster takes in 2.25 s, because
the gateway can't tell it from [the asyncio client](asyncio-pipeline-runs-twice.md). The same goes for pipelines that together fill the gateway's 256 MiB.

**Tests.** `a_pipeline_that_outgrows_the_backlog_...` in `crates/cli/tests/clients/giving_up.rs`, and `regressions/wrong/pipeline_past_backlog_runs_twice.py`.
