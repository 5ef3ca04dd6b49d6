# A new release's crash doubles writes

**Found by** reading the code, by a model, which then showed it on real processes. **Only a token ends it.**

**How it showed.** A new gateway aborted a second after it had taken the connections, and 8 of 649 `INCR`s ran twice.

**Cause.** It is [a gateway's death](resend-after-a-gateway-dies.md). The survivors get the same bytes from a client that resends as from one that got its reply just before the crash, and writes again.

**Fix.** None. These fell on paper. Passing a few connections first exposes fewer, but a crash may come at any time. If the predecessor kept copies of the sockets, it wouldn't know how far its successor had read and answered.

**Test.** The script of this name gives each write a token, and none of 643 ran twice. `--plain` leaves the tokens out.
