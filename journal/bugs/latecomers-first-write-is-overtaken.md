# A latecomer's first write is overtaken

**Found by** an independent test of stock clients, by a model. All of 6 valkey-glide and 6 node-redis clients lost their order.

**Cause.** After a seal, nothing told the successor of their redirects.

**Fix.** A redirect needs a [ticket](../moving-clients-by-facts.md), which that entry describes with its cost and the attempts that failed.

**Test.** The script `latecomers_first_write_is_overtaken`. The tests of `moves/tickets`, and the simulator's latecomer, check the rule.
