# With an old store, `ebb recover` passed over members that it couldn't name

**Found by** an independent test of recovery, by a model.

**How it showed.** Six members were replaced, their successors' hosts went off, no coordinator's log was left, and the store went back to before the replacement. The command
went ahead without a word of them, and their volumes were destroyed when they returned, with 41 of 300 values.

**Cause.** Unknown members were suspected only from a gap in the ids, and the old store's had none.

**Fix.** Every label has the id of the newest member, so ids past the store's are a gap too. The folders are kept because they
[missed a recovery](returned-disk-is-deleted-after-recover.md).

**Cost.** Each batch of new members rewrites the cluster's labels. Format: one JSON field.

**Test.** The script, and `an_old_store_knows_from_the_labels_that_it_lacks_the_newest_members`.
