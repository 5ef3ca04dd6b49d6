# An empty successor voids a forget

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** After a power cut, an empty machine joined under a forgotten name a second after the command. Every shard then waited for `ebb recover`. Eight seconds were enough to avoid it.

**Cause.** Any ready host of that name counts as the old one's return, even before the coordinators have heard of the command.

**Fix.** None yet. Only the return of the old disk should end it.

**Cost.** It is open.

**Tests.** The script `empty_successor_voids_a_forget`, which is expected to fail.
