# redis-py with its name turned off was kept waiting past its timeout

Known from a review of the gateway, by a model.

**How it showed.** With `driver_info=None`, an `INCR` in a stall of 8 s counted twice.

**Cause.** A client with no name got the 30 s of `redis-cli`.

**Fix.** A client that sends `CLIENT MAINT_NOTIFICATIONS` or any `CLIENT SETINFO` counts as an unknown library, and is answered within 4.5 s.

**What is left.** With `protocol=2` as well, it sends only what `redis-cli` does. Recorded for one increment, it and `redis-cli -c -a` sent the same bytes: `AUTH` with the password, and
`INCRBY k 1`. One must be answered within 5 s, and the other is promised a wait of 30 s, so no gateway can do both. Answering all of those in 4.5 s would end the doubling, but would turn
short outages into errors for every client that names no library.

**Attempts that failed.** Taking `READONLY` for a sign of a library changed nothing in the script: redis-py sends it only if it reads from replicas. On paper, the requests for its
map are no sign either, since they go to one node, on another connection. Nor can the gateway keep it waiting with filler, which RESP2 doesn't have.

**The same mistake elsewhere.** `DBSIZE` waited a second for each 32 silent members, so redis-py could time out and resend the writes of its pipeline. A count now ends after 1.25 s, with the last known numbers for the rest.

**Tests.** `a_library_that_gives_no_name_...`, `dbsize_is_answered_in_time_...`, and `regressions/wrong/unnamed_redis_py_outwaits.py`. `unnamed_resp2_redis_py_outwaits.py` is expected to fail.
