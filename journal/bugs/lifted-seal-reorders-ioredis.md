# A lifted seal reorders ioredis

**Found by** an independent test of clients, by a model.

**How it showed.** A maintenance was ended just as the first client was redirected. In 6 of 22, a stream lost its order.

**Cause.** By the code, the client went back to its old gateway while its calls at the successor were still open. It was not captured.

**Fix.** A seal whose hand-over has begun completes before it is lifted.

**Cost.** Lifting takes up to 5 s more, and the clients move anyway.

**Test.** The script of this name, which had no disorder in 12 maintenances.
