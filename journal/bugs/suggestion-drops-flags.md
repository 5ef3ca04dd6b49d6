# A suggested `scale` dropped the cap and the volume size

**Found by** an independent test of the runbook, by a model.

**How it showed.** The command that a refusal suggested ran a shrink with no `--drain-rate`, or grew the cluster for a
`--volume-size` that it never set.

**Cause.** The suggestion printed only the size and the zones.

**Fix.** It prints both flags where they differ from the stored spec. A refused `cancel` that changes other keys gets
spec keys in place of a command. For `retire` and `replace`, the refusal says that the suggested `scale` comes first.

**Cost.** None. `scale` now takes the last of a repeated flag, so one that is added to a suggestion overrides it.

**Test.** `a_suggestion_keeps_the_cap_and_the_volume_size_that_were_asked_for`.
