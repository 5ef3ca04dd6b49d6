# An annotation hid a rollback

**Found by** an independent test of clients and `kubectl`, by a model.

**How it showed.** After a config was rolled back, `kubectl annotate` made `ebb wait` and `kubectl wait` exit 0.

**Cause.** Any `apply` of the restored spec accepted the rollback, and `annotate` and `label` send one.

**Fix.** A request that changes only labels or annotations carries the rollback over to its generation.

**Cost.** A file with the restored spec and new labels must be applied twice to accept a rollback.

**Tests.** `an_annotation_does_not_accept_a_rollback`, and the script of this name.
