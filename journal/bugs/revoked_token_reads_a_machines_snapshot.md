# A revoked token could read a control machine's snapshot

**Found by** a review of the fix of `revoked_token_reads_an_old_store`, by a model.

**How it showed.** After the machine booted from a snapshot, a token that was revoked since could read until the keepers answered.

**Cause.** The note of the last revocation was on the disk, and went back with the store.

**Fix.** The note is in the machine's memory. A boot from a snapshot looks like any other, so after each, tokens wait for the keepers.

**Cost.** After the control machine's reboot, metrics and the web page are refused until most keepers answer. Commands on that machine work.

**Tests.** `a_revoked_token_reads_nothing_of_a_control_machine_that_boots_from_a_snapshot`, and the script `revoked_token_reads_a_machines_snapshot`.
