# Neighbours cost an idle redis-py its calls

**Found by** `retire_breaks_scans_and_transactions`, which had passed until [tickets](../moving-clients-by-facts.md) came.

**Cause.** Any use of a key from the same address since the seal counted as the end of the waking client's pipeline.

**Fix.** A pipeline of blocking redis-py takes all its connections before it sends anything. A sealed gateway now puts a push on each idle one, which makes the pool open another.
It answers that login once the successor has noted the moment, and only later uses count. A pipeline that had already taken its connection skips the push, and is judged as before.

Counting from shortly before the request's arrival was rejected on paper, since a timer would then decide the order.

**Cost.** Such a login waits for a letter, for 200 ms at most. Other clients, and any in a rebalance, still get the error.

**Test.** That script, and `after_a_late_login_only_later_uses_count_however_close_they_are`. `notice_splits_a_pipeline` still gets its refusals.
