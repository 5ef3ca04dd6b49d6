# `status` blamed space when a joiner's host was down

**Found by** a model's independent test of Ebb's reports.

**How it showed.** With every disk nearly empty, "the drain waits for space", and "no other member is up" in the zone of a live leaver.

**Cause.** The coordinators report any drain that has no target as a lack of room.

**Fix.** If fewer than three zones have a live member that stays, `status` names those that are down instead. The other message now speaks of members that stay.

**Cost.** None.

**Tests.** `a_drain_whose_only_heir_is_down_waits_for_that_member_and_not_for_space`, and `operator/dead_joiner_is_called_lack_of_space`.
