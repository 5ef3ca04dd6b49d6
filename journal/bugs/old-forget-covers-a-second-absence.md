# An old `ebb forget` covered a second absence

**Found by** an independent test of the fixes, by a model.

**How it showed.** A machine was late after a power cut, was forgotten, and then returned and served. In a second power cut the other two booted from snapshots, and it was late again. 60 of 60 reads were stale.

**Cause.** A member counted as given up whenever its host was forgotten and not ready. So the command came back into force at each later absence, for shards and coordinators alike.

**Fix.** Each command has an id. The map spends it when the member next registers, and the operator does when it sees the member or its host back. A spent id gives nothing up, whoever repeats it, and
`status` asks for a new command. Either record alone has a gap: the map may never have heard of the command, and the operator may be down or have an old store.

`ebb recover` had the same mistake, and went on from an old copy while a returned member was only paused. Seed 386 of `--dead-machine` showed that.

**Cost.** One more command, and a new change in format 2. Until an upgrade is finalized, only the operator keeps the record.

**What is left.** The command still counts twice if no operator ran from the command until the second absence. Nothing has then seen both the command and the return.

**Tests.** `a_replica_that_has_been_back_must_be_given_up_again`, `a_voter_that_has_been_back_must_be_given_up_again`, and `regressions/wrong/old_forget_covers_a_second_absence.py`.
