# A laptop that had seen a trial copy deposed the original's lone controller

**Found by** an independent test of the core, by a model.

**How it showed.** Adding controllers was rehearsed on a copy, at the original's address. After one `ebb status` from a laptop that had seen that, the original waited for controllers that it never had.

**Cause.** A lone controller took an admin's word that there are others, and so that its own store is old.

**Fix.** It asks those others first, by [the same rule as for a lineage](laptop-of-a-trial-deposes-the-original.md).

**Cost.** If the trial's machines drop packets, each command from that laptop waits 2 s, until the next `ebb connect`.

**Tests.** `a_laptop_that_knows_a_trials_controllers_deposes_no_lone_original`, and the script of this name.
