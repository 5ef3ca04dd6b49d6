# An upgrade forgets `READONLY`

**Found by** an independent test of clients, by a model.

**How it showed.** After an upgrade, a client that read from replicas was shown the standby for every slot.

**Cause.** That state of a session was not passed to the next process.

**Fix.** It is now.

**Cost.** Release 0.4.0 does not record it, so a connection that was opened there still lacks it.

**Test.** The script of this name.
