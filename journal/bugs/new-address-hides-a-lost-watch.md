# A new address hides a lost watch

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** `EXEC` ran unwatched after a reconnection from a proxy's second address.

**Cause.** Notes of watches are kept by address and library.

**Fix.** None yet. Refusing by slot, for every address, would end it.

**Cost.** It is open.

**Test.** The script `new_address_hides_a_lost_watch`.
