# A pipeline that met the 64 MiB stop ran twice

Found by an independent test of clients and gateways, by a model.

**How it showed.** With no fault, redis-py sent an `INCR`, 100 large reads and 100 large writes, and the `INCR` gave 2.

**Cause.** It reads nothing until it has sent everything. The gateway stopped reading at 64 MiB, so the send timed out.

**Fix.** A library that times out is never left unread until it does (`hold.rs`). The gateway [reads on](bulk-loaders-are-refused.md), and if it has no room it answers `UNCERTAIN not run`
for the rest of the pipeline. It keeps only a count of those replies.

**A design that was dropped.** Spilling to disk would refuse nothing, but a hung disk would then freeze the gateway.

**Tests.** `a_pipeline_that_outgrows_the_backlog_...` in `crates/cli/tests/clients/giving_up.rs`, and `regressions/wrong/pipeline_past_backlog_runs_twice.py`.
