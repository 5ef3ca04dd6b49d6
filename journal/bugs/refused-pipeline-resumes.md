# A pipeline can go on after a refusal

**Found by** an independent test of the fixes to clients, by a model. **It is open.**

**How it shows.** A full gateway refused part of a long pipeline, and ran its later commands. Each reply was true, but the manual said to send all the remaining
commands again, and a caller that did counted 34,792 for 30,000 increments.

**Cause.** The gateway refuses until it has caught up with the client. Nothing in the protocol marks a pipeline's end, so it can catch up in the middle.

**So far.** The manual and the error now say to go by each reply. That is no fix: a caller still can't simply resend a refused write that a later one has passed.
Refusing until the client has been quiet for a while would be a guess, and would never end for a busy one.

**Test.** The script of this name, which is expected to fail.
