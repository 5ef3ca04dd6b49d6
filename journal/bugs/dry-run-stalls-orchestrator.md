# A dry run for 10,000 members stalled the orchestrator

**Found by** an independent test of stress and guards, by a model.

**How it showed.** It took 20 s, and meanwhile every host was marked as not ready.

**Cause.** For each member in each zone, the preview went through all joiners and parsed their names.

**Fix.** It builds one map from member to zone. The same dry run takes 0.3 s.

**Cost.** None.

**Test.** The script `dry_run_stalls_orchestrator`, which fails on 02cd9fd.
