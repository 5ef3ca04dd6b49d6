# `status` said that `ebb recover` would lose nothing, and a key went back

Found by an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** A shard's three disks were wiped and refilled with other shards, and a former replica returned. Then the quorum was lost.

**Cause.** A disk counted as wiped only while it held nothing at all.

**Fix.** The assurance also needs all three logs of each shard's newest known epoch, less one for each zone with a blank disk. This narrows the fault and
doesn't end it: a former epoch whose logs are all there, or are made up for by blank disks, still looks current. Only the surviving coordinators' map could tell.

**Cost.** The assurance is withheld in some cases where it would be true.

**Test.** `regressions/loss/status_calls_an_old_copy_lossless.py`.
