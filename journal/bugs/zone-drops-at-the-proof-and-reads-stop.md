# A zone that dropped just after a proof stopped all reads

**Found by** an independent test of the replication core, by a model.

**How it showed.** 15 members shrank to 9, and one zone of three dropped within 0.1 s of the first proof. None of 200 keys could be read for 40 s.

**Cause.** A read-only epoch answers once the noters have noted it. Proved leavers kept their weight but gave no notes, so two zones' stayers had only 40%.

**Fix.** Leavers [stop being noters before their proof](death-as-a-shrink-ends-stops-writes.md), at the same cost.

**Test.** The script `zone_drops_at_the_proof_and_reads_stop`.
