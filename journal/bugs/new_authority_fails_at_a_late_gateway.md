# Clients that took the new authority couldn't reach a late host

**Found by** an independent test of other systems' bug reports, by a model.

**How it showed.** One agent was stopped during `ebb ca --rotate`. Clients that were given `ebb ca`, as the command advised, got `CERTIFICATE_VERIFY_FAILED`.

**Cause.** It printed only the new certificate, while that host's gateway showed one by the old key.

**Fix.** It prints both until the old key is dropped.

**Test.** `regressions/outage/new_authority_fails_at_a_late_gateway.py`.
