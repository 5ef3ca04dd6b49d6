# A refusal outlasted its pipeline

**Found by** `upgrade_closes_a_stopped_client`, which failed now and then. [An earlier fix](pipeline-resumes-before-its-refusals-are-read.md) caused it.

**How it showed.** After an upgrade, a client read all the replies of a refused pipeline. Its next `GET` was refused too, with the words that the gateway had no room.

**Wrong guess.** We took the error at its word. But a successor gives it for any refusal that it has inherited.

**Cause.** A refusal lasts until the socket shows that its replies were taken, and the socket is asked every 50 ms. The last refusal is normally withheld until then, so no next pipeline can come sooner.
An upgrade releases it, and a connection whose requests had all started has none.

**Fix.** Such a connection keeps back the last byte of its output until its refusal has ended. We first meant to ask the socket when the next bytes came. But after a pause of the gateway's, those could be the rest of the refused pipeline.

**Cost.** That byte comes up to 50 ms later, or 0.75 s after the client's last send. If all the output was already in the socket, the needless error can still come.

**Test.** `a_refusal_that_is_passed_on_in_an_upgrade_ends_with_its_pipeline`.
