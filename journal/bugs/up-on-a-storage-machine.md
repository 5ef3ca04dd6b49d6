# `ebb up` on a storage machine started a second orchestrator

**Found by** an independent test of the runbook, by a model.

**How it showed.** `status` suggested `ebb up` for a stopped host. Run there, it started an orchestrator that adopted
the live cluster from that host's labels, and whose operator then added members to it.

**Cause.** `ebb up` didn't know homes made by `ebb agent`. It took the default hosts, and overwrote the settings of the
one with the same name.

**Fix.** In such a home, `ebb up` starts that machine's agents with their own settings and nothing else, so the advice
is true. With flags it is refused, except for `--hosts none` and `--join`, which adopt no volume. It never gives a
joined host to its own orchestrator. That also closes a lead: `ebb delete cluster` on the second orchestrator could have
stopped the real cluster through a label.

**Cost.** None.

**Test.** `another_home_joins_as_a_host_but_only_with_the_right_token`.
