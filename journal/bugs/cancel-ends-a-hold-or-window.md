# A cancel ended the limits of leavers that it didn't take back

Found by a model's independent test of the operator's requests. Cancelling a rollout of `logLevel` destroyed three volumes that somebody else's shrink held for an hour, in 0.8 s. Cancelling a windowed
`--retire auto` drained and destroyed its leavers at once, six hours before the window. A review then found that a rollout's `--hold 5s` replaced another's 24 hours, and that cancelling
a rollout which had added `hold` to the spec ended a person's hold.

The cluster had one set of limits, which any flag overwrote and any cancel cleared. The fix, and its cost, are in [each leaver's own limits](../limits-of-each-leaver.md).

Tests: `cancelled_rollout_ends_anothers_hold`, `cancel_starts_a_retirement_outside_its_window`, and the stories in `holds.rs` about rollouts and cancels.
