# Slot 0's reads leave their pipeline

**Found by** an independent test of clients, by a model.

**How it showed.** For redis-py with a load balancing strategy, 57 of 100 `GET`s on that slot missed the `SET` before them.

**Cause.** It is the one slot with a standby, which served the reads if the client's own gateway had not met the client yet.

**Fix.** They are redirected with a ticket whenever that gateway answers. redis-py is sent to its unlisted port, which takes the place of the slot's replicas.

**Cost.** Such a read is refused if its key was just written. A client that has stayed at a former gateway can still have that slot's reads run elsewhere.

**Test.** The script of this name.
