# A gateway exited when its agent joined another controller

Found by an independent test of clients and gateways, by a model.

**How it showed.** Agents were restarted with another `--join`. Every connection closed, and default redis-py applied 31 increments twice.

**Cause.** The gateway exited on any change of its agent's address, URL or token file, so as to be started again.

**Fix.** It follows the new URL or token in place, at no cost. It still exits if the host is given another address, which its clients see as [a gateway's death](resend-after-a-gateway-dies.md).

**Test.** `regressions/wrong/agent_restart_kills_gateway.py`.
