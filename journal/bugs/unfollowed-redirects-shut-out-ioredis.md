# Redirects that nobody follows shut out ioredis

**Found by** an independent test of clients, by a model. A plain ioredis polled a sealed gateway, and cluster clients at its address waited 30 s and failed.

**Cause.** They waited for late pilots that never came.

**Fix.** Only requests on a [ticket's](../moving-clients-by-facts.md) keys wait, for a second at most.

**Test.** The script `unfollowed_redirects_shut_out_ioredis`.
