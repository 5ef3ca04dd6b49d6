# The orchestrator's log grew without bound

**Found by** an independent test of stress and guards, by a model.

**How it showed.** It had 8.6 MiB where the manual says 4, on the same disk as the store.

**Cause.** It was cut only before a new process started. The tunnel's log was never cut.

**Fix.** The orchestrator, the tunnel and the gateway use one function that looks every 5 s.

**Cost.** One sleeping thread in each.

**Test.** The script `orchestrator_log_never_rotates`, which fails on 02cd9fd.
