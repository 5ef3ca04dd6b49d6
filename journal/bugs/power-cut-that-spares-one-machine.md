# A power cut that spared one machine kept shards down

**Found by** an independent test of the replication core, by a model.

**How it showed.** 12 of 40 shards stayed down after their dead machine was forgotten.

**Cause.** The machine that outlived the cut noted that commits might be unrecorded. Two witnesses then never sufficed, even at a person's word.

**Fix.** After a reboot, a shard goes on once each replica is a witness or is forgotten, whatever was recorded.

**Test.** `regressions/outage/power_cut_that_spares_one_machine.py`.
