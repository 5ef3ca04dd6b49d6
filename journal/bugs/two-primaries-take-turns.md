# Two primaries took turns a thousand times a second, and `status` didn't name `ebb recover`

**Found by** following up an independent test of disk faults, by a model.

**How it showed.** The disk on which `ebb recover` had given up a bad block was lost before its first copy. The shard needed the command again, but for 30 s `status` said only
that a replica was catching up. Meanwhile the leader committed 44,000 proposals for it.

**Cause.** Both holders that were left had a fault on record, so the leader looked for a better primary at every step. Between equals it takes the one that leads fewer shards,
and the proposal itself counted as one. Each new proposal wiped the last one's report that it had no witness.

**Fix.** Between equals, the proposed primary stays until its proposal is overdue.

**Cost.** None.

**Test.** `two_holders_that_both_have_a_fault_do_not_take_turns_to_lead` in the director's model.
