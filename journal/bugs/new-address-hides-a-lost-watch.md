# A new address hid a lost watch

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** `EXEC` ran unwatched after a reconnection from a proxy's second address.

**Cause.** Notes of watches were kept by address and library.

**Fix.** Each watch is [noted for its library and user too](../notes-of-watches.md#other-addresses), and a connection's first transaction asks about both.

**Cost.** A `WATCH` goes to up to six gateways. One client's lost watch can stop first transactions on its slot from other addresses, for a minute at each gateway.

**Test.** The script `new_address_hides_a_lost_watch`, and `a_client_that_returns_from_another_address_is_refused_once_at_any_gateway`. The simulator's watcher now changes its address.
