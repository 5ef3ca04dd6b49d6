# A crowded gateway answered after redis-py's timeout, and a lone INCR ran twice

Found by an independent test of the clients, by a model. 02cd9fd has it too.

**How it showed.** A member froze while 1,000 connections each had 1,000 `INCR`s at one gateway. Another client's lone `INCR`s got no reply in 5 s, were sent
again, and some returned 2.

**Cause.** The margin before the timeout is 0.5 s, and nothing but their bytes bounded the requests that one turn of the event loop started, swept or gave up.
A profile showed no single slow step: the time was spread over each request's upkeep, mostly in hash tables. Also, a turn's length was measured from
its flush, so what arrived during a long first part was taken for fresh.

**Fix.** Once a gateway has 32,768 requests open, each client's window is its equal share of that number, and at least 2 (`budget.rs`). The rest wait in its backlog, as they
do past 1,024. The clients that are due in a turn share the same number of starts, with at least 16 each. A turn is measured from the start of the one before.
Open requests aren't taken back, so clients that arrive one by one in a stall can open a few times that number: under 150,000 for 1,000 of them.

**Cost.** Past 32,768 open requests, a deep pipeline takes more round trips, and the clients of all clusters at that gateway share the number. Below it windows are as before.

**Tests.** `a_crowd_opens_few_requests_and_each_of_it_opens_some` in `budget.rs`, and `regressions/wrong/crowded_gateway_outwaits_redis_py.py`.
