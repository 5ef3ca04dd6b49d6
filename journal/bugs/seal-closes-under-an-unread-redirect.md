# A sealed gateway closes under a redirect that its client has yet to read

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** In a plain maintenance, ioredis blocks its event loop for 1.2 to 2 s. One unawaited write is then stored about five places late, in 4 of 4 runs. 0.4.0 does the same.

**Cause.** The gateway closes the connection a second after its `MOVED`. The client wakes to both, and its resend has no ticket.

**Open.** No fix was tried, for lack of time. The successor could refuse such calls, as it does when ioredis hangs up on an unlisted port.

**Test.** The script `seal_closes_under_an_unread_redirect`, which is expected to fail.
