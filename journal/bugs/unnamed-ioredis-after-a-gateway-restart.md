# ioredis with no name still reordered writes after a gateway's restart

Found by an independent test of stock clients, by a model.

**How it showed.** As in [the first report](ioredis-after-a-gateway-restart.md), with a default ioredis 5.6.1, or 6.2.0 with `disableClientInfo`.

**Cause.** The map of one node was shown only to a client that had named itself.

**Fix.** It is also shown to one that gives no name and logs in with `auth` or `hello` in lower case, as every connection of ioredis does. If that is some other client, its answers are still right.

**Rejected.** The connection that loads the map has a telling `CLIENT SETNAME`, but the others have none, and the node must know them to answer their scans of a hash tag. Showing one node to every nameless
client would put all of `redis-benchmark` and its like on one gateway.

**Cost.** Such another client sends everything through one gateway.

**Tests.** `ioredis_with_no_name_...` in `crates/cli/tests/clients/scanning.rs`, and the script of this name, which holds with both versions.
