# A hand-over reordered node-redis's scripts

Found by a model's independent test of clients.

**How it showed.** Of about 5,000 lists that default node-redis filled by turns with a script and `RPUSH`, 8 to 11 read 2413 after two maintenances. Every call had succeeded.

**Cause.** node-redis never sends `SCRIPT LOAD`. At `NOSCRIPT` it sends `EVAL`, behind its later calls. A hand-over passed on only the scripts that had been loaded, and didn't wait for their delivery.

**Fix.** It passes on those that were run too, behind an empty word that keeps them apart in the next gateway's cache. No client is told to move until its next gateway has them, or a second has passed.

**Cost.** Up to 2 MiB more for each gateway that gets clients. If that gateway is silent, a hand-over with scripts loses one of its 3.25 s. Release 0.6.0 keeps what it gets as loaded scripts, and sends only those.

**What is left.** A script's first use at a gateway reorders in the same way, as it does at Valkey. So does one whose delivery fails.

**Tests.** `a_gateway_keeps_the_scripts_that_another_has_run_apart_from_the_loaded_ones`, and `regressions/wrong/hand_over_reorders_node_redis_scripts.py`.
