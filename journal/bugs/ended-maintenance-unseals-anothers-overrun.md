# Ending a maintenance lifted the seal of another that had run out

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Ana's maintenance ran out, and the host rightly stayed safe to stop. Bob took his own there and ended it. The host was unsealed, and one in another zone was then called safe to stop too.

**Cause.** A seal counted only for the maintenance whose deadline it held, and Bob's had replaced Ana's. Its boot had the same flaw: a maintenance that was shorter than the present one left it alone, so a restart from before that maintenance lifted the seal.

**Fix.** A seal covers every maintenance that runs out between its start and its deadline, and each new maintenance renews its boot. `--for 0s` says whose overrun keeps the host sealed. A boot for each maintenance would be exact, but changes the signed records, so we didn't build it.

**Cost.** If a host restarts during Ana's maintenance, Bob's begins before hers runs out, and she never ends hers, the host stays sealed until it restarts again or somebody ends it. `status` gives the command.

**Tests.** `an_overrun_maintenance_keeps_its_seal_when_somebody_else_ends_theirs`, `a_restart_before_a_shorter_maintenance_lifts_no_seal`, and the script `ended_maintenance_unseals_anothers_overrun`.
