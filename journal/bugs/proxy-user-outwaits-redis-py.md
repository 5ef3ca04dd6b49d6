# redis-py as the user `proxy` was kept waiting past its timeout

Found by an independent test of clients and gateways, by a model.

**How it showed.** In an outage of 8 s, each `INCR` of a plain redis-py client counted twice.

**Cause.** The user `proxy` got 30 s of patience whatever its library. The gateway also went on trying the first copy after the client had hung up.

**Fix.** The library decides the patience (`library.rs`), and a client that [has given up](unread-request-runs-later.md) is forgotten at once.

**Cost.** Such a client gets an error after 4.5 s, even if it was given a longer timeout.

**Tests.** `redis_py_is_answered_in_time_...` in `crates/cli/tests/clients/giving_up.rs`, and `regressions/wrong/proxy_user_outwaits_redis_py.py`.
