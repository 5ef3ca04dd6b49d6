# A client that was cut off from only its gateway was never moved

**Found by** a model's independent test of partitions.

**How it showed.** Packets between an application's machine and its gateway's host began to be dropped. redis-py and ioredis reached every other host, and wrote nothing for the 110 s of the test.

**Cause.** The coordinators move an address that keeps asking for maps, unless its gateway reports a connection. The gateway went on reporting the dead ones, since the kernel gives those up only after 16 minutes. And a library whose packets are dropped waits 5 to 10 s for each connection, so it asked too seldom to be noticed.

**Fix.** The kernel probes a connection after 10 s of silence, where it took 300. One that has acknowledged nothing for 20 s is left out of the report. A node names an address from its second map in a minute, and the leader counts asks that are up to 40 s apart.

| Option | Verdict |
| --- | --- |
| Close such a connection, as `TCP_USER_TIMEOUT` would | A library would resend its writes after a partition that it could have waited out |
| Move an address whose gateway has had no request lately | That also moves idle and slow programs which load maps |
| **Ask the kernel, and only stop counting** | Built. The kernel of a stopped client still acknowledges |

The move is the usual hand-over, so the old gateway starts none of that address's requests after it.

**Cost.** Two packets each 10 s on an idle connection, and one system call each 5 s for each idle address. An address stays if one of its connections still gets through.

**Test.** In `client_cut_off_from_its_gateway_is_never_moved`, redis-py wrote again after 53 s and ioredis after 60.
