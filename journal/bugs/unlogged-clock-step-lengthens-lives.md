# A step of the clocks that no shard has logged lengthens lives (open)

**Found by** a model's test of what [an earlier fix](set-back-clocks-lengthen-lives.md) had left by reasoning.

**How it shows.** Every member is stopped, and every clock is set back by ten minutes. Three of five members return at once, and the others after 7 s. In each of two runs, 52 of 300 keys of `EX 30` were still there 10 s after their time, with up to 17 s to live.
With no step, none was. No key goes early.

**Cause,** as in that entry. With one recorded machine left, the time of day must confirm its uptime, and can't after a step that the record lacks. So the shard goes on from its last record, which can be a minute old.

**The fix to try.** Keep the old record's uptimes until a second of its machines returns, and catch up if the two agree. Keys would then be late only while both others are away. The record would have to hold more, or a further failover would lose them. It wasn't built.

**Test.** `unlogged_clock_step_lengthens_lives`, which is expected to fail.
