# A stored `ebb/undo` ran at the next `kubectl label`

**Found by** a model's independent test of the operator's requests.

**How it showed.** `ebb apply` stored the annotation. A later `kubectl label` shrank the cluster from 9 members to 3, and set no label.

**Cause.** Only the Kubernetes API looked for the annotation, and it didn't ask whether it was new.

**Fix.** A manifest that has it is invalid. `kubectl` isn't shown one that 0.6.0 stored, so the next patch drops it.

**Cost.** None.

**Tests.** `operator/stored_undo_annotation_strikes_later`.
