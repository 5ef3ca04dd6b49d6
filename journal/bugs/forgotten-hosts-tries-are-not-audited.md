# A forgotten host's tries aren't audited

**Found by** an independent test of access guards, by a model.

**How it showed.** A forgotten machine was refused with no row in the audit.

**Cause.** Certificates are refused before the gate, which wrote the rows.

**Fix.** The leader audits a forgotten or expired certificate, once a minute for each host.

**Cost.** None.

**Test.** The script `forgotten_hosts_tries_are_not_audited`.
