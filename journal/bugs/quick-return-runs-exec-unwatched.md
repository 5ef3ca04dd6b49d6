# A watcher that returned at once ran `EXEC` unwatched

**Found by** a model's independent test of the gateways.

**How it showed.** A watcher's connection was reset, and it was back within milliseconds. About 1 transaction in 1,000 ran unwatched at a host's gateway, and 1 in 140 at a local gateway with four threads.

**Cause.** A watch counted as lost only once its own event loop had closed the connection. The new connection was in another loop.

**Fix.** A gateway [vouches for a watch](../vouching-for-watches.md) only by polling its socket, for its own inquiries and for others'. If the socket has ended, the inquiry waits until the loop has said how.

**Cost.** One system call for each open watch of that library on that slot, at a connection's first transaction.

**Tests.** The script of this name, in which 0 of 12,013 ran. `a_watch_whose_socket_has_ended_stands_while_its_event_loop_is_behind` and `an_inquiry_waits_for_the_event_loop_to_say_how_a_connection_ended`.
