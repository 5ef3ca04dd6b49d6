# A new release's crash doubles writes

**Found by** reading the code, by a model, which then showed it on real processes. **It is open.**

**How it showed.** A new gateway aborted a second after it had taken the connections, and 8 of 649 `INCR`s ran twice.

**Cause.** It is [a gateway's death](resend-after-a-gateway-dies.md).

**Fix.** None. These fell on paper. Passing a few connections first exposes fewer, but a crash may come at any time. If the predecessor kept copies of the sockets, it wouldn't know how far its successor had read and answered.

**Test.** The script of this name, which is expected to fail.
