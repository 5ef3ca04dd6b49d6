# One flipped bit in a label was believed

Found by an independent test of storage and disks, by a model.

**How it showed.** A bit in the member's number made a tombstone of a live volume, and its agent crashed at each start. After a lost store, a bit in the password locked out every client.

**Cause.** Labels had no checksum.

**Fix.** They have one. Ignoring a damaged label wasn't enough, since a lost store then never learned of the volume, so each also has a spare, `label.spare`. A label of an earlier release is believed
once, and then written again.

**Cost.** A label that is edited by hand no longer counts.

**Tests.** `a_label_with_a_flipped_bit_is_not_believed_and_is_written_again` in `crates/cli/tests/adoption.rs`, and the script of this name, with `--password` too.
