# The diagnosis put a symptom before its cause

**Found by** a model's independent test of the page, in a browser.

**How it showed.** After every pod was deleted in a shrink, it blamed the drain and advised a pause. With disks of 1.5 s it blamed the network for silent coordinators. For a disk that other files had filled, it advised deleting keys.

**Cause.** The drain is the one cause that is inferred, from a doubled p99, and members that were up again had left no trace. Silent coordinators outweighed every measurement.

**Fix.** Members that started again in the last 15 s are a finding, which takes the drain's place. Silent coordinators come first only if some member is silent too. Deleting keys is advised where they take a tenth of what is used.

**Tests.** `a_drain_is_not_blamed_for_the_restart_of_every_member`, `slow_disks_come_before_the_silence_of_coordinators_that_they_cause` and `deleting_keys_is_advised_only_where_they_take_the_room`.
