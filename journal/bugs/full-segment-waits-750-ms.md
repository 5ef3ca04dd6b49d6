# A lone command that fills whole TCP segments waits 750 ms

**Found by** an independent test of the fixes to the gateway, by a model. **It is open**, and the fix in `gathering-ends-between-packets.md` caused it.

**How it shows.** About one size in 1,448 is slow, from a client whose pipelines are gathered. With a timeout under 750 ms, that value can't be written.

**Cause.** The gateway can't tell that request from the first of a longer pipeline which the network cut there, so it waits for more.

**Why it stands.** Running it at once would let it run twice if the rest of a pipeline then took too long to send. A shorter wait would only make that likelier. Dropping the wait and always reading on doesn't help, since the link
may be what is slow. Refusing a resend by its bytes fails too, since the client loads a new map first and may send it to another gateway.

**Mended in part.** During that wait, asyncio redis-py gets a push every 30 ms, which restarts its timeout. With `socket_timeout=0.5` the write now takes 0.75 s, where it failed after 10.8.

**Test.** The script of this name, which is expected to fail.
