# One clock ends overlaps and revives tokens

**Found by** an independent test of access guards, by a model.

**How it showed.** A jump ahead of 3 s ended a password's 24 h overlap for good. A step back revived an expired token.

**Cause.** Both went by the time of day of the moment.

**Fix.** The core turns each end into a monotonic deadline when it first sees it. An overlap ends only by that. A token ends by either clock, and its end is stored before any caller hears of it.

**What failed.** Starting the count at the next tick. The script's jump came sooner.

**Left.** An orchestrator that starts with a wrong clock counts from that.

**Cost.** A jump ahead ends tokens for good.

**Test.** `no_jump_of_the_clock_ends_an_overlap_or_lengthens_a_tokens_life`, and the script `one_clock_ends_overlaps_and_revives_tokens`.
