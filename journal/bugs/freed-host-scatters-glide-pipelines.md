# valkey-glide scatters its batches once its old host is off

**Found by** an independent test of stock clients, by a model. 92 of 389 batches left the earlier value.

**Cause.** It sends a lost node's commands to any other, and each served them.

**Fix.** A gateway redirects or refuses a client that its own gateway serves. About 160 of the batches now succeed in those 10 s, and none is wrong.

**Test.** The script `freed_host_scatters_glide_pipelines`.

## It still failed in 5 of 10 runs

A capture showed that only redirected requests had run at the client's own gateway when the standby asked. Those weren't counted as serving it, so the standby kept it as a guest. They now count, and eight runs of eight passed.

By the code, a client whose own gateway has run nothing from its address and library is still kept as a guest, for as long as it is busy.
