# Required TLS missed a host in silence

**Found by** an independent test of access guards, by a model.

**How it showed.** `apply` and `wait` succeeded while a cut-off host's gateway served plain clients.

**Cause.** Only `ebb user` waited for gateways, and `status` never compared their versions.

**Fix.** A gateway's stored status says what it has saved. `apply` waits as `ebb user` does, `status` names the ports that are behind, and the cluster isn't `converged` while one may take plain clients.

**Cost.** A host that is dead at the change holds `ebb wait` until it returns or is forgotten.

**Test.** `regressions/security/required_tls_misses_a_host_in_silence.py`.
