# A dead gateway splits a pipeline

**Found by** a review of the journal, by a model. **No server can end it.**

**How it shows.** `SET key 1; SET key 2` of a shared redis-py gets two `OK`s, and leaves 1.

**Cause.** Another thread loads a map while the pipeline is being routed. Its end goes to the successor. Its start fails on the dead connection, and the library then sends that to the successor too.

**It does the same against Valkey.** With six nodes of Valkey 9.1.0 and redis-py 8.2.1, the same steps and a killed primary gave two `OK`s and left 1.

**Why Ebb can't mend it.** The successor gets `SET key 2`, answers it, and gets `SET key 1`. A client that meant that order sends the same, and no live process saw the first try.
Waiting doesn't help, since the second request comes only after the first's reply. Refusing would have to meet every second write of a key, for as long as any thread might stand still.
A map load between the two is no sign either: each thread that meets the death loads one, from any node.

A gateway that is frozen for over 5 s counts as dead. By their sources, the tested libraries leave one only after they have failed or resent what it had, which is this case again. That wasn't run.

**Test.** The script `dead_gateway_splits_a_pipeline` checks what does hold. Its pipeline of two `INCR`s got 2 and 1, so each counted once, and its transaction got 1 and 2.
