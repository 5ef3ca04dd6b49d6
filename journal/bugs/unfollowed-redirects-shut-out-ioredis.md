# Redirects that nobody follows shut out ioredis

Open. **Found by** an independent test of clients, by a model.

A plain ioredis polled a sealed gateway, and cluster clients at its address waited 30 s and failed. They wait for late pilots that never come.

**Test.** The script `unfollowed_redirects_shut_out_ioredis`, which is expected to fail.
