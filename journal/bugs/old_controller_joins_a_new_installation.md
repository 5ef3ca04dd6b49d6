# A controller of 0.4.0 joined a new installation

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** It stayed on 0.4.0. After it had led, a rebuilt control machine adopted no cluster.

**Cause.** Only hosts' versions were checked, and agents [took its unsigned records](old-program-strips-signatures-after-finalize.md).

**Fix.** `ebb` gives its version with each call, and an earlier controller is refused wherever an earlier host is.

**Cost.** None.

**Tests.** The script `old_controller_joins_a_new_installation`.
