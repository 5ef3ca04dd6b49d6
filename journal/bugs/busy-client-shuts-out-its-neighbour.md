# A busy client shuts out its neighbour

**Found by** an independent test of stress and grey failures, by a model. After a growth, each request of a new process waited 30 s and failed.

**Cause.** A connection with a standing backlog never passes a barrier.

**Fix.** A gateway that holds a barrier for 8 s rebalances its clients, so the neighbour waits about 9 s once. Passing the barrier at the bytes received so far was rejected, since a client that has moved may have more on their way.

**Test.** The script `busy_client_shuts_out_its_neighbour`.
