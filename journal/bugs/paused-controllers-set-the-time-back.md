# Paused controllers set the time back

**Found by** the audit, run by a model, with seed 31.

**How it showed.** After two controllers of three were paused for 8 s, the ledger's records were dated 7.7 s early, so volumes seemed to go before their proofs. With a pause of 40 s, in which the leader's
machine died, a token that had expired worked. Every clock was right. Release 0.4.0 does the same.

**Cause.** A follower took each message's time of day for the present, even one that had waited in its socket throughout the pause. If it led next, it counted on from there, and needed ten times the pause to catch up.

**Fix.** A reading replaces the last only if it has gained four fifths of the time between them, which a leader that slews does too, or if it is earlier than the last, as when a clock is set back.

| Other option | Why not |
|---|---|
| Never go back from the follower's own clock faster than the slew | After a leader's clock is set back, a failover would move every deadline |
| Time a round trip | It needs a new message |

**Cost.** If a leader's clock is set back during a silence, by less than that lasted, a follower learns of it up to five times the step later. A new leader can still lag by a fifth of the pause, if a message was that late.
The follower's count doesn't include a suspension of its machine, which wasn't tried.

**Attempts that failed.** Eleven pauses showed nothing while the old leader closed its connections. The script therefore freezes it, as a loss of power would.

**Tests.** `paused_controllers_set_the_time_back`, which failed before the fix, and `a_reading_is_late_after_a_pause_but_not_from_a_clock_that_slews_or_is_set`.
