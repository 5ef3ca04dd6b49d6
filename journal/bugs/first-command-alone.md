# A pipeline's second write overtook its refused first

Found by an independent test of clients and gateways, by a model.

**How it showed.** A sender was held up after its first command, in an outage. The first got `CLUSTERDOWN`, the second ran, and the resend of the first overwrote it.

**Cause.** The gateway assumed that a client which has sent one command waits for the reply. The simulator made the same assumption, by telling the gateway that more would follow.

**Fix and cost.** Those of [pipeline-resends-uncertain.md](pipeline-resends-uncertain.md).

**Tests.** The simulator's clients now pause after one command with no warning, and 19 of 60 seeds fail with the guard `LoneRefusals` off.
`regressions/wrong/first_command_alone.py` shows it on real processes.
