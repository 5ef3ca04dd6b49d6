# A cordoned node ignored pod selectors

**Found by** an independent test of the fix of `kubectl drain`, by a model.

**How it showed.** `kubectl delete pods -l` on a cordoned node exited 1.

**Cause.** That fix lists the gateway whatever the selector, so that no drain overlooks it. A drain's query is the same as any other command's.

**Fix.** `kubectl` names its command in a header. The gateway passes the selector only for a drain, or for a caller that names none.

**Cost.** None.

**Tests.** `a_cordoned_node_gets_no_new_member_and_a_drained_one_is_safe_to_stop`, and the script `cordoned_node_ignores_pod_selectors`.
