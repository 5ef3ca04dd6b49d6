# A wrong clock outlived its controller

**Found by** a reading of [the journal](../operator-progress.md#clocks), by a model.

**How it showed.** A leader's clock was two days ahead, and its machine was switched off. The next leader dated events 172,799 s ahead, though every remaining clock was right.

**Cause.** A new leader counts on from the last one's time, and closes the gap at a tenth of real time.

**Fix.** If the gap is over a day, and most controllers' machines agree with the leader's to within a minute, it steps to its own clock. Their time comes from the `Date` header of their answers, so no format changed.
Stepping on the leader's word alone was rejected: one clock that is years ahead would end every token as it took the lead.

**Cost.** Ages jump at that step, as they do when a lone controller's clock is corrected. A gap of under a day still takes ten times its length to close.

**Tests.** `only_most_controllers_together_overrule_a_last_leader_and_only_if_it_was_far_off`, and the script of this name, which failed before the fix.
