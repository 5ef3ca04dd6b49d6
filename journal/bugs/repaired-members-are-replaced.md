# After a long outage, every healthy member was replaced

**Found by** an independent test of the fixes to the operator, by a model.

**How it showed.** No member could start for longer than `replaceAfter`. Once the cause was repaired they all came back, were marked dead, and were destroyed on proofs. No write was lost.

**Cause.** The new rule for crash loops counted a loop's whole length, for 30 s after its last exit. It was never released.

**Fix.** A loop counts only for as long as the present leader has been watching, like time down, and not at all in a leader's first 30 s.

**Cost.** A change of leader delays the replacement of a member that loops. A member that is repaired just before a long pause ends may still be replaced.

**Test.** The script of this name, which failed before this fix.
