# A last frame that was spoilt on all three replicas passed in silence

**Found by** a review of [an earlier fix](spoilt-last-block-drops-a-write-in-silence.md), by a model.

**How it showed.** The power failed just after a write, and two of its bits then went bad in each log. The key had its earlier value, and nothing said so.

**Cause.** Without its trailer, such a frame is the same as a torn write.

**Why Ebb doesn't wait.** Three replicas sync the same write at the same time, so a power cut under load can tear it on all three. A wait would call for a person after ordinary power cuts.

**Fix.** It is reported. A member that finds a broken last frame, with no mark to explain it, leaves a note for its agent. The orchestrator records the warning `LastWriteBroken`.

**What is left.** The write is still gone. If the frame's header is spoilt too, nothing shows that there was one, since a segment's unused part may hold anything.

**Test.** `a_broken_last_frame_that_no_high_water_mark_explains_is_reported`, and the script of this name.
