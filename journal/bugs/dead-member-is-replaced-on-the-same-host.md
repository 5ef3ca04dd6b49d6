# A member that couldn't start was replaced on the same host for ever

**Found by** an independent test of the runbook, by a model.

**How it showed.** One host had no port left. Each replacement went there and failed, and the zone's sound host was
never tried.

**Cause.** Placement didn't know why a host had been vacated, and took it for the emptiest.

**Fix.** An operation counts the members that it gives up on each host. Of the hosts with room, a new member goes to one
with the fewest, so each is tried before any is tried again. The count ends with the operation.

**Cost.** The stored operation has a new optional field. Members may end up less evenly spread over hosts.

**Test.** `each_host_is_tried_before_one_is_tried_again`, and the script `dead_member_is_replaced_on_the_same_host`.
