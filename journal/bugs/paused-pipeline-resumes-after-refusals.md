# A pipeline that pauses goes on after refusals

**Found by** reading the code, by a model, which then showed it on real processes. **No server can end it.**

**How it showed.** 19,999 writes were refused in a stall. The sender had stood still, and its pipeline's last write ran. Each reply was true.

**Cause.** [Refusing ends after 750 ms of silence](refused-pipeline-resumes.md).

**Fix.** None. In one history the client has read its replies, and begins a new pipeline. In the other they lie in its kernel's buffer, and it sends the rest of the old one. The gateway sees the same bytes and acknowledgements. It can't wait in both, since the first client times out on its last reply. It can't refuse in both, since a pool would keep that connection for ever. Closing it makes the second send all again, with the writes that ran.

**Test.** The script of this name checks what does hold: the count agrees with every reply, and a transaction that the pause divides runs whole or not at all.
