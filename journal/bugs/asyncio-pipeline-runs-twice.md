# A large asyncio pipeline ran three times

Found by an independent test of clients and gateways, by a model.

**How it showed.** With slow disks and no fault, the `INCR` at the head of a 32 MB pipeline of redis-py's asyncio client ran three times.

**Cause.** That client has one timeout of 5 s for a whole send, and the gateway read only as fast as it committed.

**Fix and cost.** The gateway [reads ahead](long-pipeline-in-a-stall.md), and [then refuses](pipeline-past-backlog-runs-twice.md).

**An attempt that failed.** Refusing after 3.5 s left too little time. The client spent 0.7 s before its first byte, and the rest of 210 MB took over 1 s to read.

**What is left.** A send that takes over 5 s although the gateway reads on after 2.25 s is still repeated. That takes several hundred megabytes, or a slow link.

**Test.** `regressions/wrong/asyncio_pipeline_runs_twice.py`, also with `COUNT=400000`.
