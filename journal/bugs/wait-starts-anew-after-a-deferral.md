# A request's wait started anew after it had waited at the gate

Found by a model's independent test of recorded histories.

**How it showed.** With one holder of watches' notes silent and a shard down, a nameless client's first transaction was answered after 2.3 s. The gateway promises 1.8 s, so that a library with a timeout of 2 s doesn't resend.

**Cause.** Only libraries that are known to time out had their wait dated from their request's arrival. For the others, it began when the gate let the request through.

**Fix.** A deferred request's wait counts from when it came, or from its connection's latest reply.

**Cost.** No write is sent in the last second of its wait. So a nameless client's write that has waited over 0.8 s at the gate gets `UNCERTAIN not run`, where it might have run in time.
That would have failed ioredis 5 in every stopover, which lasts longer than its whole patience. That library has no timeout, so it alone keeps the old rule.

**Tests.** `a_wait_at_the_gate_counts_towards_a_requests_patience`, and `regressions/outage/first_transaction_outwaits_a_nameless_client.py`.
