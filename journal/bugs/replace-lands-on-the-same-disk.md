# `ebb replace` put the new member on the same slow disk

**Found by** an independent test of the runbook, by a model.

**How it showed.** `status` advised replacing a sidelined member. Its replacement went to the same host and was
sidelined in turn.

**Cause.** The leaver's host looked the emptiest.

**Fix.** A member that is being replaced or is sidelined counts as a failure of its host and its disk, like a dead one.

**Cost.** A replaced member's host gets the new one only if no other in the zone has room.

**Test.** `a_replacement_goes_on_another_host`, and the script `replace_lands_on_the_same_disk`.
