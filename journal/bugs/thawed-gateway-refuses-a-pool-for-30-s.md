# After a pause, a gateway refused every call of redis-py for 30 s

Found by a model's independent test of recorded histories.

**How it showed.** A call arrived during a pause of 6 s. The next 296 calls on that connection were refused too.

**Cause.** Two timers ended one refusal. The first counted its silence from the call's arrival, and released the withheld reply at once. So the client never fell silent for the second, which closes the connection.

**Fix.** A dismissal alone ends its refusal. One call now fails, after 0.9 s. That costs nothing else.

**Tests.** `a_pool_whose_call_came_in_a_freeze_is_refused_only_once`, and `regressions/outage/thawed_gateway_refuses_redis_py_for_30_s.py`.
