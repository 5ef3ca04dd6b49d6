# A sealed gateway closes under a redirect that its client has yet to read

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** In a plain maintenance, ioredis blocks its event loop for 1.2 to 2 s. One unawaited write is then stored about five places late, in 4 of 4 runs. 0.4.0 does the same.

**Cause.** The gateway closed the connection a second after its `MOVED`. We had blamed the redirected call, but that has its ticket. By the library's source, the client's timer fires first as it wakes, and writes a *new* call to the closed connection.
ioredis sends that one again 100 ms later, with no ticket, which makes the five places.

**Fix.** [The connection stays open](../fences.md#closing) until the successor has had its last redirected request. The gateway then ends only its own stream, and gets tickets for the calls that cross that.

**Test.** The script `seal_closes_under_an_unread_redirect`: 4 of 4 clients lost their order before, and none after. In CI, the simulator's `late_resends`.
