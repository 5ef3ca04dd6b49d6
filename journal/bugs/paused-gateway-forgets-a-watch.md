# A paused gateway forgot a watch

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** ioredis timed out on an `EXEC` while its gateway was frozen for 4 s, and sent it again. It ran unwatched, 5 times of 5.

**Cause.** A close counted as a timeout only if a reply was awaited. This request hadn't been parsed.

**Fix.** A close with unparsed input is a cut too. One with an unacknowledged reply counts as a reset behind it.

**Test.** The script of this name.
