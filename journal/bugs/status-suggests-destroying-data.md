# `status` could suggest `--destroy-data` for a cluster with data

**Found by** reading the code, by a model.

**How it showed.** Not seen on real processes. After a lost store, with some hosts away and only labels from the
cluster's creation at hand, the command to try was the one that destroys it.

**Cause.** A label can lag, so nothing at hand tells a creation that never finished from a cluster whose coordinators
are away.

**Fix.** The command to try is `ebb get hosts`. The text still names destruction, for a person who knows that no write
was taken.

**Cost.** None.

**Test.** `a_creation_that_may_have_missing_volumes_is_not_bootstrapped_and_says_what_helps`.
