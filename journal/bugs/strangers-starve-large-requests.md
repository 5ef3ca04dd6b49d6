# Callers with no password took every turn

Found by an independent test of stress and guards, by a model.

**How it showed.** Beside 3,000 connections that never logged in, each with most of a 160 kB command, a write of 20 kB took a minute.

**Cause.** They filled the gateway's buffers, and then stood in the same line for turns as its clients.

**Fix.** While the buffers are full, a caller that hasn't logged in gets no turn, and is closed if it holds over 1 KiB. Any login fits in that, so it cost nothing.

**A lead nearby.** The sweep closed links on which nothing had been sent for a while, even if answers were owed, which put those writes in doubt. It now asks the forwarder. No test shows that.

**Test.** `regressions/outage/strangers_starve_large_requests.py`.
