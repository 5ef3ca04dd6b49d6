# An emptied host lost its retirement with the store

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** After a lost store, a retired host with no volumes left joined as a new one, and could get members.

**Cause.** It has no label of its own. Other hosts' labels knew it only by a uid that went with the store, and dropped it once it was empty.

**Fix.** Every cluster keeps a retirement, with the host's name, until the host is forgotten. A host without volumes goes by the last request for its name until it has
one of its own. Its history is left alone, since that also decides which of two machines has the name.

**Cost.** A short entry in each label for each retired host.

**Later.** That still lost it if every cluster was newer than the retirement. The host and the keepers now have it, in [the record of requests](../record-of-requests.md).

**Tests.** `a_host_without_volumes_stays_retired_through_lost_stores_until_that_is_undone` and `a_new_host_does_not_inherit_the_retirement_of_a_forgotten_namesake`.
