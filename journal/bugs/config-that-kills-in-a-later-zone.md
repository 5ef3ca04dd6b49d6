# A config that killed members in a later zone stayed

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Members outside the first zone were killed 0.3 s after each start on a new config. It spread, or stood still, and was never rolled back.

**Cause.** A member had passed as soon as it reported the config once. After that its crash loop counted only if the config spared nobody.

**Fix.** Each batch, the last included, must run the config for a second, with or without load, and a member that has ended on it for five. A crash loop that began
with the member's pod counts against an unsettled config, while no other member has just ended.

The operator's model now starts a member's time up anew when its config changes, as the coordinators do. That showed that a batch could count on a hung
coordinator for 2 s after that one's own restart, so batches now go by how long its log has stood still.

**Cost.** A second for each batch on an idle cluster, and one at the end of any change of config. Killing a member five times in a row as it gets a sound config rolls that back.

**Still open.** A config that kills only after every member has passed is settled, and stays: `config_that_kills_after_its_trial`. To undo a change that has
converged, Ebb would have to tell that from a failing machine.

**Tests.** `a_config_is_rolled_back_if_it_ends_the_members_of_a_later_zone_soon_after_they_start`, `one_death_only_delays_a_config`, and the script of this name.
