# An unsaved namesake displaces a live cluster

**Found by** an independent test of [another fix](failed-destruction-strikes-later.md), by a model.

**How it showed.** A destruction and a new `apply` of the same name both went unsaved. When they turned up later, the empty cluster took the live one's place.

**Cause.** Only the grave was void. A successor's record tells of the destruction too.

**Fix.** A successor that never ran is void by the same rule, and a store that has it drops it. That costs nothing.

**Test.** `an_unsaved_destruction_is_void_once_the_cluster_has_gone_on`, and the script `unsaved_namesake_displaces_a_live_cluster`.
