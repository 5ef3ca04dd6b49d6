# A client was closed while it waited for another node

Found by an independent test of clients and gateways, by a model.

**How it showed.** In one shard's outage of 45 s, a healthy gateway closed redis-py clients that had left large replies unread for 30 s, and they sent their `INCR`s again.

**Cause.** redis-py reads one node after another, and the stalled one kept it for 4.5 s for each window.

**Fix.** A library that has sent a write is never closed for its replies. After 30 s, if the gateway is full, its long unsent replies become `UNCERTAIN`. A stalled pipeline also [ends after one wait](refused-pipeline-resumes.md).

**Cost.** Such a client that never reads keeps its short replies, and one long one, in the gateway's memory.

**Tests.** `only_long_replies_that_are_wholly_unsent_are_dropped`, and `regressions/wrong/waiting_reader_is_cut_off.py`.
