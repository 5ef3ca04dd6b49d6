# A resend of a write that had run was told `not run`

Found by a model's independent test of recorded histories.

**How it showed.** A gateway was paused for 6 s. redis-py timed out, and resent on another old connection. 19 of 21 calls that had run got `UNCERTAIN not run`, which invites a program to send them again.

**Cause.** The gateway looked for a resend last, only in requests that were about to start. Every refusal came before that, and so did a redirect, which sent the resend to a gateway that would run it.

**Fix.** Each refusal and redirect of a pool's write first asks whether it may be a resend. A dismissed connection's commands aren't parsed, so they get plain `UNCERTAIN` if their caller has missed any reply.
After a freeze the first refusal waits 500 ms, for every thread to read the ends of its connections. That adds no time, since the last refusal is withheld for 750 ms.

**Cost.** A pool's refused write is hashed. For 15 s after a pool gives a connection up, its dismissed connections get the vaguer error.

**What is left.** A thread that gets no processor in those 500 ms. Other libraries' writes aren't remembered, and nor are those at another gateway.

**Tests.** `no_refusal_says_that_a_resend_has_not_run`, `a_sealed_gateway_does_not_redirect_a_resend`, and `regressions/wrong/thawed_gateway_says_not_run_of_a_write_that_ran.py`.
