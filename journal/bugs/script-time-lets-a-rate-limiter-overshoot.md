# `TIME` let a rate limiter admit several times its limit

**Found by** a model's independent test of commands.

**How it showed.** A common sliding window stores each call under the seconds and microseconds of `TIME`. With a limit of 100
and 20 clients, Ebb admitted 459 and 676 calls, and Valkey 100.

**Cause.** `TIME` had whole milliseconds, so the calls of one millisecond shared a member. Microseconds alone wouldn't do,
since the requests of a batch share one reading of the clock.

**Fix.** Each request that asks gets the shard's time, or the microsecond after the last request's. It keeps that time to its
end, since scripts take the seconds and the microseconds from two calls.

A new primary may read the shard's clock a round trip behind the old one. So a write that asks is logged with a record of the
clock, at most one for each millisecond, and a new primary begins 10 ms past the last record. Both halves of a split inherit
that record. The count is kept on the shard's clock and not in Unix time. Otherwise `TIME` would crawl for an hour after the
machines' clocks were set back by one, and a deadline that a script made from it would be an hour late.

Logging a record for a read-only script would make it wait for three disks, and fail in a shard that takes no writes. Such a
script stores nothing under its time, so it logs none.

**Cost.** One small row for each millisecond in which such scripts write. `TIME` is up to 10 ms ahead just after a hand-over.

**Test.** `script_time_lets_a_rate_limiter_overshoot`, `script_time_rises_through_faults`, and
`each_write_has_a_later_time_than_the_last_even_if_another_primary_ran_that`.
