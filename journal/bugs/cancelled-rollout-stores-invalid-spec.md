# Cancelling a rollout stored an invalid spec

**Found by** an independent test of the operator's fixes, by a model. The fix that makes a cancel leave a person's keys caused it.

**How it showed.** A rollout went from 5 members and 3 coordinators to 10 and 5. After a person's `coordinatorZones: 5`, the
cancel stored 3 coordinators in 5 zones, and never ended. After `minMembers: 8` it shrank to 5. After `coordinators: 7`
it was refused.

**Cause.** The spec to go back to took over the person's keys one by one, and nothing checked that it still made sense.

**Fix.** If it contradicts itself, it takes over the present coordinators, or else the present size, or else both, and the
reply says so. The coordinators come first, since going back in size may save volumes.

**Cost.** Such a cancel undoes less. A cancel that the hosts or their room can't take is still refused whole, like any
request; `ebb pause` holds the rollout meanwhile.

**Test.** `a_cancel_keeps_what_a_persons_later_keys_depend_on`.
