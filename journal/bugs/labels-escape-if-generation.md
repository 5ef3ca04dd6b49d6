# A change of labels raised no generation

**Found by** an independent test of the runbook, by a model.

**How it showed.** One person changed the labels and was told that nothing had changed. Another's `apply
--if-generation` put the old ones back.

**Cause.** Only the spec and the layout counted as a revision.

**Fix.** Labels and annotations count too, apart from the copy of its file that `kubectl apply` keeps. A request that
changes only these begins no operation, and confirms no adopted spec.

**Cost.** None.

**Test.** `labels_and_annotations_raise_the_generation_and_begin_no_operation`.
