# A hand-over doubles `DBSIZE`

**Found by** an independent test of clients, by a model.

**How it showed.** node-redis and ioredis counted 2,000 keys for 1,000.

**Cause.** Each has two masters for a moment, and adds their counts up.

**Fix.** The old gateway refuses the count after a redirect or a notice. That left 28 wrong counts, since node-redis sends the successor what it had queued for the old one. So the successor refuses it too, until the hand-over is done.

**Cost.** Those counts get `UNCERTAIN not run`.

**Test.** The script of this name.
