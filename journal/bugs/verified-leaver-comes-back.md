# A `verified` leaver took shards again

**Found by** an independent test of the fixes to the operator, by a model.

**How it showed.** Its zone's other member crashed between the two proofs, and it stood in for all 8 shards. After a
lost store, a cancel then kept it. No write was lost.

**Cause.** So that a cancel can't lose a leaver that it calls staying, retirement moved to the second proof. Until then
the coordinators knew the member only as excluded.

**Fix.** The first proof marks the leaver as proved in the coordinators' log, before the ledger says `verified`. No
epoch takes it from then on, unless its exclusion is lifted or `ebb recover` needs it.

**Cost.** The map gains a field, and the log a command. As in the last release, a verified leaver can't supply a third
zone.

**An attempt that failed.** Barring every `drained` leaver stopped writes that 3 live zones could take, for as long as a
pause lasted. So one that is not yet proved may still stand in. That loses nothing: its pod is kept running, and no
proof passes until it is drained again (`a_leaver_stands_in_when_no_other_member_can_supply_a_third_zone`).

**Test.** `a_proved_leaver_stands_in_for_nobody_until_it_is_called_back`, and the script of this name.
