# The pods of a dead host were shown as running

**Found by** an independent test of the runbook, by a model.

**How it showed.** Long after a host was lost, `ebb get pods` gave its pods' old pids, and `kubectl` said `1/1 Running`.

**Cause.** Both showed the agent's last word, whether or not it still reported. So did `ebb_operator_up`.

**Fix.** While a host isn't ready, `kubectl` shows its pods as `Unknown`, in a watch too, and the operator there isn't
up. `ebb get pods` gives a pid only for a member that the coordinators still hear from.

**Cost.** `ebb get pods` asks the coordinators while a host isn't ready, for 0.7 s at most.

**Test.** `the_pods_of_a_lost_host_turn_unknown` and `a_frozen_operator_and_a_dead_agent_are_named_with_what_helps`.
