# A cancel kept an added member, and removed an original

**Found by** a model's independent test of holds. No release has it, since 0.6.0 didn't hold a member that the running change had added.

**How it showed.** A host was retired with a hold, and then the host of the successor, `db-7`. After `ebb cancel`, Ebb kept `db-7`, and drained and destroyed `db-2`, which nobody had asked to move. The proof was made, so no data was lost.

**Cause.** A leaver whose retirement is taken back outranked every other member of its zone, even if the same change had added it.

**Fix.** Such a newcomer outranks only other newcomers. So it still returns in place of its own successor, if only its own retirement is lifted. After a cancel it keeps the hold that it was given, and then goes.

**Tests.** `a_retired_successor_returns_in_place_of_its_own_successor_and_of_no_original` failed without the fix. `cancel_keeps_an_added_member_that_was_leaving` is the tester's script, which now ends that hold before it counts the members.
