# A cordoned node ignores pod selectors

Open. **Found by** an independent test of the fix of `kubectl drain`, by a model.

That fix lists the gateway whatever the selector, so that no drain overlooks it. `kubectl delete pods -l` on that node then exits 1.

**Test.** The script `cordoned_node_ignores_pod_selectors`, which is expected to fail.
