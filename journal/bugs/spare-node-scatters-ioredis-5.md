# ioredis 5 scatters its commands over two replicas

**Found by** an independent test of stock clients, by a model. 145 of 500 keys kept the earlier value.

**Cause.** With its primary closed it used any node, and each served it.

**Fix.** It has replicas only in a move, and other gateways redirect it. [Moving clients by facts](../moving-clients-by-facts.md) has the cost.

**Test.** The script `spare_node_scatters_ioredis_5`.
