# A resend got `UNCERTAIN`, and its first try landed later

**Found by** an independent test of the clients' fixes, by a model. The guard against resends caused it.

**How it showed.** redis-py was reset while its write was delayed on the way to a member. The resend got `UNCERTAIN` at once, and the write took effect after the client's next, 10 times of 10.

**Cause.** The gateway forgot a closed connection's writes, whose copies live for up to 3.5 s.

**Fix.** The resend, and all behind it, waits until those copies have expired.

**Cost.** That reply can take 3.5 s. go-redis may time out on it, and is then refused again.

**Test.** The script of this name, and the test in `moves/missed_replies.rs`.
