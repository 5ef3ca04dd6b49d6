# A sealed endpoint shuts out `proxy` clients

**Found by** an independent test of clients, by a model.

**How it showed.** In a maintenance of a control machine, every call failed for clients whose DNS name led there first.

**Cause.** The fix of `safe_to_stop_leaves_the_endpoint_serving` left the port open, and clients try the next address only if a connection is refused.

**Fix.** Once sealed, the endpoint closes its ports until the maintenance ends, and the leader publishes another.

**Cost.** A client that knows only that machine's address can't connect for the whole maintenance.

**Test.** The script `sealed_endpoint_shuts_out_proxy_clients`.
