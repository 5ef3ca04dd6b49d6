# valkey-glide scatters its batches once its old host is off

**Found by** an independent test of stock clients, by a model. 92 of 389 batches left the earlier value.

**Cause.** It sends a lost node's commands to any other, and each served them.

**Fix.** A gateway redirects or refuses a client that its own gateway serves. About 160 of the batches now succeed in those 10 s, and none is wrong.

**Test.** The script `freed_host_scatters_glide_pipelines`.
