# A `kubectl label node` that changed nothing barred `ebb undo`

**Found by** a model's independent test of the operator's requests.

**How it showed.** Every cluster on the node got the change "keep a-2", and its last real change could no longer be undone.

**Cause.** An empty patch was taken for an uncordon, and `retire --undo` began a change even for a host that wasn't retiring.

**Fix.** A patch that changes nothing is no request. Keeping a host that nobody was to leave begins no change.

**Cost.** None.

**Tests.** `an_uncordon_bars_no_undo`, and `operator/repeated_kubectl_label_bars_an_undo`.
