# A transaction that had run was told `UNCERTAIN not run`

**Found by** an independent test of the clients' fixes, by a model. The notes of watches caused it.

**How it showed.** ioredis was reset between its `EXEC` and the reply, and sent it again. It was told to start again, and paid twice, 10 times of 10.

**Cause.** Every lost watch gave one reply.

**Fix.** A transaction that writes and has no watch gets plain `UNCERTAIN`, unless the watch's gateway says that no `EXEC` had started.

**Later.** This reply [didn't wait](resent-exec-lands-later.md) for a first try that was still on its way to the shard.

**Cost.** After a gateway's death nobody knows, so the caller must look before it starts again.

**Test.** The script of this name, and `a_transaction_is_called_not_run_only_if_no_exec_can_have_followed_the_lost_watch`.
