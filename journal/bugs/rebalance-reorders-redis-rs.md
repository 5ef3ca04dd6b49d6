# A rebalance reorders redis-rs

**Found by** an independent test of clients, by a model.

**How it showed.** After an earlier move, 12 of 40 busy clients had writes out of order.

**Cause.** Its pilot went to a third gateway, because its connection to the successor might be dead. But an earlier move had left it one to that gateway too, which the rebalance closed.
So it queued the pilot again, and sent it to the successor, which had no ticket for it.

**Fix.** Once an upgrade is finalized, the pilot goes to the successor's unlisted port. Its ticket is then wherever it may arrive. No plain command at the main port passes for it, and a rebalance leaves a standby's connection open.

**Cost.** The pilot is refused if a neighbour has used its key there. A successor with no side ports still needs the third gateway.

**Test.** The script of this name. The simulator's redis-rs now follows a redirect to the port that it names.
