# A gateway that had just started refused every redirected request

**Found by** the script `retired_hosts_double_pipelines`, which had left CI for it. A model traced it.

**How it showed.** Every host of a cluster was retired, and asyncio redis-py's transactions got `UNCERTAIN not run`, up to five in a row. No count was wrong.
It failed one run in six, and we had blamed the crowded machine and an open transaction. With the client's packets logged it failed 7 runs of 10, always in the same way:
the transaction came whole, on the client's only busy connection, and was refused first by the old gateway and then by the new one.

**Cause.** A redirected request needs a ticket, which the next gateway gives only if nothing later has run there on its keys. A gateway that is younger than the move can't know what an earlier process ran,
so it refused every ticket. A move counts from 0.75 s before its order. But a retired gateway that has no successor waits for one, and gives its order 0.25 s after that appears. So such a successor was always too young.
Clients that follow a notice need no ticket, which is why only this one noticed. The load only decided whether it had loaded a map in time.

**Fix.** A host tells its gateway whether it has ever served that cluster. If it hasn't, there was no earlier process, and nothing is forgotten. It goes by two signs, and needs both: no port is remembered, and the folder that
reserves the port doesn't exist. The port is saved only after it opens, and a power cut can take the folder. A host that comes back with an empty disk counts as another gateway, as it gets other ports.

**Rejected.** The old gateway could wait 0.75 s longer. That slows the seal, and doesn't help a client whose successor is the second to appear.

**Cost.** One `stat` when a port opens. No message or file changed. A gateway that has just restarted, or been upgraded, still refuses such tickets, as it must.

**Tests.** That script, and `a_gateway_that_is_younger_than_the_move_refuses_tickets_unless_it_is_its_hosts_first`.
