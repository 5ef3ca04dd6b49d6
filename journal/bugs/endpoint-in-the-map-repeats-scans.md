# The endpoint is a second scanner in redis-py's map

**Found by** an independent test of the fixes to the gateway, by a model. **It is open**, and the fix in `retired-hosts-strand-clients.md` caused it.

**How it shows.** With `target_nodes=ALL_NODES`, a scan gives each key twice and `DBSIZE` is doubled. No key is missed, and the default targets are right.

**Cause.** The map names the endpoint's only port, which answers for the whole cluster.

**A fix to try.** Give the endpoint a second, quiet port, as hosts' gateways have, and name that one.

**Test.** The script of this name, which is expected to fail.
