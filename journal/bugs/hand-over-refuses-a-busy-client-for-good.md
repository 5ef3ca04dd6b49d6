# A hand-over refuses a busy client for good

**Found by** a model's independent test of recorded histories on slow machines.

**How it showed.** A pause or slow syncs made a hand-over reach its cut-off before a client had been redirected. Every call then got `UNCERTAIN not run`, for the 45 s that were watched.

**Cause.** The cut-off refuses the rest of a pipeline, which ends when its client falls silent. A stream never does.

**Fix.** That refusal now ends as [a dismissal's](freeze-refuses-a-stream-for-5-s-more.md) does: after 0.8 s for ioredis, node-redis and redis-rs, and after 5 s for other libraries' streams. The next call is redirected.

**Cost.** An unknown library's paced pipeline that lasts 5 s past the cut-off is taken for a stream, and its rest is redirected. A drain takes it for one after 0.8 s, with the same fences.
A client that gives no sign of being a library is still refused until it pauses, since it may follow no redirect.

**Tests.** `a_stream_that_is_cut_off_before_its_pilot_is_still_sent_on`, and the scripts `hand_over_refuses_a_busy_client_for_good`, `slow_disks_in_a_hand_over_refuse_ioredis_for_good` and
`second_hand_over_refuses_ioredis_for_good`.
