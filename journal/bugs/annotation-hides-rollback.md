# An annotation hid a rollback

**Found by** an independent test of clients and `kubectl`, by a model.

**How it showed.** After a config was rolled back, `kubectl annotate` made `ebb wait` and `kubectl wait` exit 0.

**Cause.** Any `apply` of the restored spec accepted the rollback, and `annotate` and `label` send one.

**Fix.** A patch that changes only labels or annotations is a command of its own, which carries the rollback over to its generation.

**What failed.** Telling the two apart by their effect. An independent test of that fix showed that a reverted file with a new annotation then never accepted the
rollback (`reverted_file_keeps_rollback`).

**Cost.** None.

**Tests.** `an_annotation_does_not_accept_a_rollback`, `only_a_patch_of_nothing_but_metadata_is_a_relabelling`, and the script of this name.
