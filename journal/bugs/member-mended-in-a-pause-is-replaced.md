# A member that was mended just before a pause ended was replaced

**Found by** a reading of [an earlier fix](repaired-members-are-replaced.md), by a model.

**How it showed.** In the operator's model, a member crashed for a minute during a pause, and then ran on. `ebb resume` came 5 s later, and it was marked as dead.

**Cause.** A crash loop counts for 30 s after its last exit.

**Fix.** A member in a loop is marked only while it is down, or within 3 s of an exit. One that still loops meets that at its next exit. Once it is marked the 30 s hold as before, so that it isn't called back between two exits.

**Cost.** A replacement can begin up to one run later.

**Tests.** `a_member_that_is_mended_just_before_a_long_pause_ends_stays`, which failed before the fix, and `a_member_that_stops_only_every_20_s_is_replaced`.
