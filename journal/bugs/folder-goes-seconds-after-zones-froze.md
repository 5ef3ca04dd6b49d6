# A folder went seconds after two zones froze

**Found by** an independent test of the fixes for overload, by a model. Those fixes caused it.

**How it showed.** On slow disks, one member stalled during the agent's last question, and two zones froze meanwhile. The folder was deleted 4.7 s later. No write was lost.

**Cause.** The last look now waits long for a late member, and then counted the others' answers however old they were.

**Fix.** An answer counts only while its member has been heard in the last 1.1 s, as before. One that hasn't is asked again.

**Cost.** Under overload, more last looks take long or fail.

**Tests.** `a_patient_ping_counts_no_witness_that_has_frozen_while_it_waited_for_another`, and the script of this name.
