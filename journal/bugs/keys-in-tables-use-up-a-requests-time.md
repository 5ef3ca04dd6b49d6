# Keys in tables use up a request's time (open)

**Found by** a model's independent test of [a request's budget](../request-budget.md).

**How it showed.** `MGET`, `DEL` and a transaction of `EXPIRE`s were refused at 50,000 keys of 200 bytes that were in tables. The
manual said 100,000, and 0.6.0 answered 90,000 in up to 3 s.

**Cause.** A block that the kernel has is read, checked and unpacked on the member's thread. In a trace of a debug build on a
crowded machine, one run got through 20,000 to 38,000 such keys in its 300 ms.

**The attempt.** The first guess was that reruns and rehearsals used up the request's second. Letting a plain request go on past
cold keys saves runs, but the trace showed that one run alone is too long. A request is atomic, so only a longer stall of its
member, or reading ahead all of a large request's keys on other threads, would let it end. The second wasn't built.

The budget stays. Without it such a request stalled every member in turn for up to 22 s, and the refusal has no effect. The
manual now gives a figure for keys on disk.

**Test.** `cold_keys_use_up_a_plain_requests_time`, which is expected to fail.
