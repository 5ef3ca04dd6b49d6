# `status` said that `ebb recover` would lose nothing, and a key went back

Found by an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** A shard's three disks were wiped and refilled with other shards, and a former replica returned. Then the quorum was lost.

**Cause.** A disk counted as wiped only while it held nothing at all.

**Fix.** The assurance is now a proof. Half of the coordinators' logs meet every majority, so the best of them has each shard's latest epoch, and is read without a leader.
A replica of that epoch with the same disk has every acknowledged write, and the best copy must go as far. Without that, `status` says that nothing shows whether writes
are lost. The dry run marks the shards that have such a proof, and names members that only the map knows of before it restarts anything.

A first fix counted logs and blank disks. A former epoch whose logs were all there still looked current.

**Cost.** The assurance is withheld in some cases where it would be true. While the coordinators wait for a person, one of them is asked for its map three times a second.

**Test.** `regressions/loss/status_calls_an_old_copy_lossless.py`, and the plan's own tests for a whole former epoch. The simulator holds every such assurance to its word.
