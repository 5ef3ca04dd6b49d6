# Coordinators elected no leader after a firewall forgot their connections

**Found by** an independent test of stress and grey failures, by a model.

**How it showed.** `status` said `database down` for minutes, though every process ran and every new connection worked.

**Cause.** Each direction between two coordinators has its own connection, which was replaced after 3 s with no message from the peer. Whoever redialled first kept the other on its dead connection. Only members' links had the kernel give up on unacknowledged bytes.

**Fix.** [Every peer's connection](../dead-links.md) now has that limit, at both ends.

**Test.** `forgotten_connections_elect_no_leader`, and `either_end_gives_up_a_connection_that_the_network_has_forgotten` in `net`.

**Cost.** An idle connection is probed every 15 s.
