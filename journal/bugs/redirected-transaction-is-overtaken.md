# A redirected transaction is overtaken

**Found by** an independent test of stock clients, by a model. ioredis 5 ran a `SET` ahead of the transaction before it.

**Cause.** It sends redirected calls again in another order.

**Fix.** A redirect needs a [ticket](../moving-clients-by-facts.md), which that entry describes with its cost and the attempts that failed. One that is used out of turn voids the earlier ones on its keys.

**Test.** The script `redirected_transaction_is_overtaken`. The tests of `moves/tickets`, and the simulator's latecomer, check the rule.
