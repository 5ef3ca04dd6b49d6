# A member in a crash loop was never replaced

**Found by** a reading of the director, by a model.

**How it showed.** In a test, a member that registered between its exits stayed in the cluster however long that went
on.

**Cause.** `replaceAfter` was measured from its last registration.

**Fix.** Its agent reports the streak of exits, each within 30 s of the last. From the fifth it is a crash loop, which
counts as time down while it goes on. Such a member also leaves first in a shrink, and is the last to be offered a seat.

**Cost.** Until it is replaced, its shards change epoch at each exit, as before.

**Test.** `a_member_in_a_crash_loop_is_replaced_unless_the_loop_has_ended`.
