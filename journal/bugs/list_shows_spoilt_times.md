# `ebb backup list` showed times that a lost object had spoilt

**Found by** a review of the fixes of backups, by a model.

**How it showed.** The writer found an object lost and began a new span, but the old span was still listed to its end. A restore of those times failed.

**Cause.** The writer recorded the gap, and not where the loss was.

**Fix.** It leaves an empty object under `holes/` that names the step. `list` looks at that step again, and leaves out each cut that needs what is missing. So an object that is put back is listed again. Looking at every object would take millions of calls.

**Cost.** A loss that only older spans need isn't noticed, except by `verify`.

**Tests.** `times_that_need_an_object_which_was_found_lost_are_not_listed_until_it_is_back`.
