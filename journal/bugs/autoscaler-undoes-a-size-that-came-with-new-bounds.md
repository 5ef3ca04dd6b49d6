# The autoscaler undid a size that came with new bounds

**Found by** a model's independent test of the operator's tools.

**How it showed.** One file raised `members` from 3 to 6 and `max` from 5 to 9. The cluster was shrunk to 3 within 3 s.

**Cause.** Any change of the bounds cleared the note of a person's size, and skipped making one.

**Fix.** Every change of size is noted. New bounds clear the note only if they leave the size out.

**Cost.** None.

**Tests.** `a_persons_size_stands_with_any_new_bounds_that_allow_it`, and `operator/autoscaler_undoes_a_size_that_came_with_new_bounds`.
