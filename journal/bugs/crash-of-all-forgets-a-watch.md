# A crash of every process forgot a watch

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** Every process was killed, and the watcher's host stayed down. `EXEC` ran unwatched, though four gateways of five answered.

**Cause.** Holders kept others' notes only in memory.

**Fix.** A holder saves them before it answers. It waits 250 ms at most, or a slow disk would make it pass for dead.

**Cost.** A `WATCH` of a new slot waits for the holders' disks too. While a note lasts, they save it every 10 s.

**Test.** The script of this name, and `a_watch_is_known_after_all_the_others_have_restarted_while_its_gateway_is_down`.
