# A proof never read the identity files

**Found by** an independent test of disks and storage, by a model.

**How it showed.** With both files unreadable, a member vouched for its copies and could never start again.

**Cause.** Only a start read them.

**Fix.** Each check of a segment, in a proof or a scrub, reads both from the device and rewrites a bad one from memory. Folders that are set aside get both.

**Cost.** Two small reads for each segment. If both go bad while the member is stopped, its copy is still lost: a salt in each segment needs a new format.

**Test.** `a_replica_vouches_only_once_its_identity_is_sound`, and the script of this name.
