# A rollback made a local gateway take finished watches for lost

**Found by** a model's independent test of the fix that gave [local gateways the cluster's holders](../watches-at-local-gateways.md).

**How it showed.** After the members had gone back to 0.6.0, first transactions at a local gateway were refused on a slot whose watch had ended elsewhere before that.

**Cause.** The gateway kept the notes that holders had once told it of. With nobody left to ask, each author counted as silent.

**Fix.** When its members stop carrying letters, it keeps only the notes of authors that it knows from its own folder.

**Cost.** A watch that was really lost elsewhere is forgotten too. Members of 0.6.0 hide those in any case.

**Tests.** The script of this name, and `after_a_rollback_a_local_gateway_believes_its_own_files_and_no_old_answer`.
