# `CLUSTERDOWN` made redis-py resend an uncertain write

Found by an independent test of clients and gateways, by a model.

**How it showed.** With all members down for 7 s, a default redis-py pipeline of a `GET` and an `INCR` succeeded, and the new key was 2.

**Cause.** The pipeline's part for one node was a single command, which that gateway took for a lone one and refused with `CLUSTERDOWN`. On that error redis-py
sends every command that failed again, among them the one that got `UNCERTAIN` at another gateway.

**Fix.** No request gets `CLUSTERDOWN`. One that never ran gets `UNCERTAIN not run`, on which no client resends.

**A design that was dropped.** On `TRYAGAIN` redis-py resends only that command. But the rest of a pipeline whose sender was held up would
[overtake it](first-command-alone.md).

**Cost.** redis-py used to retry a refused lone command by itself. Its caller now sees an error in any outage of over 3.5 s.

**Tests.** `no_request_gets_a_refusal_on_which_clients_resend` in `crates/gateway/tests/forwarding.rs`, and `regressions/wrong/pipeline_resends_uncertain.py`.
