# The last command of a pipeline passed for a lone one

Found by an independent test of clients and gateways, by a model.

**How it showed.** In an outage, the last of 18 commands sent together got `CLUSTERDOWN` or `MOVED`.

**Cause.** The window held 17. They ended together, so that nothing was open when the last was parsed.

**Fix.** A command is lone only if nothing was left over from the burst before it. `CLUSTERDOWN` is [gone](pipeline-resends-uncertain.md). This cost nothing more.

**Test.** `regressions/wrong/last_of_pipeline_gets_clusterdown.py`.
