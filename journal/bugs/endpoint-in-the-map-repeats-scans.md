# The endpoint was a second scanner in redis-py's map

**Found by** an independent test of the fixes to the gateway, by a model. The fix in `retired-hosts-strand-clients.md` caused it.

**How it showed.** With `target_nodes=ALL_NODES`, a scan gave each key twice and `DBSIZE` was doubled. No key was missed, and the default targets were right.

**Cause.** The map named the endpoint's only port, which answers for the whole cluster.

**Fix.** The endpoint has a second, quiet port, as hosts' gateways have, and maps name that one. Until it is published, or if the range has no room for it, they name the first.

**Cost.** One more port for each cluster on a control machine, and an optional field in the stored cluster.

**Tests.** `every_map_of_redis_py_names_the_endpoint_...` in `crates/cli/tests/clients/redis_py.rs`, and the script of this name.
