# A new machine with a forgotten host's name was sent that host's clusters' keys

**Found by** an independent test of access, by a model.

**How it showed.** A host was retired and forgotten. An empty machine joined under its name, and its watch had the cluster's key.

**Cause.** Whom a cluster's changes go to was kept by name until the orchestrator restarted.

**Fix.** A host that is new to the store follows only the clusters that have a folder there.

**Cost.** None.

**Tests.** `security/namesake_host_gets_a_forgotten_hosts_keys`, which failed before the fix.
