# An edit on one host lifted a cluster's protection

**Found by** an independent test of access guards, by a model.

**How it showed.** On a keeper with no member of the cluster, `records.json` got a higher serial and lost `deletionProtection`. At the agent's restart the running orchestrator took it.

**Cause.** Any higher serial won at any join. Only tokens were signed.

**Fix.** The orchestrator [signs every record](../signed-records.md), and looks at no other.

**Cost.** Records take twice the space. An installation that came from an earlier release is protected only once its upgrade is finalized.

**Tests.** `regressions/security/edited_record_on_one_host_lifts_protection.py`, and `forgeries.rs` among the orchestrator's core tests.
