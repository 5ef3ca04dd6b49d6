# A `GETDEL` that is cut loses its value

**Found by** tests of slow links and of dead gateways, by a model. **Only a token ends it.**

**How it showed.** The key is deleted, and the reply is lost with a connection, or with a gateway that is [cut off for 20 s](dead-gateway-leaves-values-for-ever.md).

**Cause.** A reply can't leave before its write is committed, and may be lost after that.

**Fix.** None but `ONCE`. In one history the same client asks again, and should get the value. In the other it did read the reply before the reset, and a neighbour asks, which must not get it too. The gateway sees the same bytes. It can refuse in both, and does for redis-py, but that delivers nothing.

**Tried.** Keeping a silent gateway's replies for 35 s would outlast every client's wait. It gave a dead gateway's space back too late, and only moves the limit from a cut of 20 s to one of 30 s.

**Test.** The script of this name checks that a resend with a token gets the value, and that one without gets nothing.
