# ioredis reordered writes long after a gateway's restart

**Found by** an independent test of clients and gateways, by a model.

**How it showed.** 20 s after one gateway restarted under an idle client, about 40 of 1,000 keys ended on the earlier of two values, and a scan of every
node gave no keys.

**Cause.** ioredis 6.2.0 drops a node from its pool when the connection closes, and reloads its map only on a redirect. It then sends each command for
that node's slots to a random other node. Ebb never redirects it, so that went on for good, and one key's commands raced through different gateways.

**Fix.** ioredis is shown a map of one node. The endpoint picks a live gateway for each client, and that gateway goes on naming itself. With one
connection there is one order. When it closes, the pool is empty, so the client starts again from its seeds and loads a new map.

**Cost.** Most of an ioredis client's requests take one more hop, and all go through one gateway. When that gateway dies, the client needs a seed that
answers: the endpoint, or another address from `ebb endpoint --all`.

**Attempts that failed**, on paper. A redirect would mend the map, but the commands that are already on their ways race all the same, and a reload closes
connections with writes under way.

**Test.** `clients_of_one_host_are_spread_by_the_endpoint_and_then_stay`, and the script `ioredis_after_a_gateway_restart`, which fails on 02cd9fd.
