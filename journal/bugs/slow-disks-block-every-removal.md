# No removal ended while every disk was slow

Known from the project's own records, and shown by an independent test of the operator, by a model.

**How it showed.** With syncs of 2.2 s, leavers stayed `drained` for good, though every shard had three copies and took writes.

**Cause.** A proof had 2 s, its ticket 3 s, and the primary's part and the operator's request 5 s each. A proof and its commit take at least two syncs in a row.

**Fix.** The leader stretches a proof's limit to six times the slowest staying member's recent sync, up to 30 s, and the operator waits as much longer. The proof says how
much grace its ticket has earned: four times what the round took, less 2 s, and no more than the stretch. So there is none unless members were slow before the
round began and the round was slow too. With syncs under a third of a second nothing changes.

**Why a deletion is as safe.** Every check still covers the ticket's whole age: no witness may have failed, restarted or missed a heartbeat since it was taken, and each must
answer a ping after the folder is moved aside. Only a witness's last sync may be older than 3 s, and a disk that takes over 2 s to sync can't give a much fresher one.

**Cost.** On such disks the proof may be older than 3 s when the folder goes, by at most 28 s. The ledger's `ticketAgeMs` gives the true age.

**What was rejected.** Stretching each ticket by the disks' present slowness. Disks that hung just after a quick proof would then have lengthened its life.

**Tests.** `a_proof_waits_for_slow_disks_and_only_then_earns_its_ticket_more_time`, `a_ticket_lasts_longer_by_just_the_grace_that_a_slow_proof_earned`, and the
script of this name.
