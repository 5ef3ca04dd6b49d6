# A resent `DEL` across slots undid the write behind it

**Found by** an independent test of the clients' fixes, by a model. The guard against resends made it worse.

**How it showed.** redis-py pipelined `DEL a b` and `SET a new`, and was reset. The `DEL` ran again and the `SET` didn't, 20 times of 20.

**Cause.** Such a command counted as a write only once it was split.

**Fix.** The guard asks whether a request has any write without a token, and hashes its commands.

**Test.** The script of this name.
