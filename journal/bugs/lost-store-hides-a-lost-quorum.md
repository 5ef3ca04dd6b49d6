# After a lost store, an old list of coordinators kept `status` from naming `ebb recover`

**Found by** an independent test of the core, by a model.

**How it showed.** Seven coordinators became three while one was away. Then the store and two coordinators' disks were lost. `status` said only that none of the members answers for the coordinators. `ebb recover` works, and lost nothing.

**Cause**, by reading. A new store takes for the coordinators everyone whom any member names, if most of those can't vote. The member that was away adds four former coordinators, so no such majority appears. With the coordinators unknown, `status` names the command only if no member at all may vote.

**Fix.** Once everyone who is named has answered, the voters of the best log are tried as well. While one is silent, it may have a better log, so the advice is as it was.

**Tests.** The script of this name, and `an_old_list_of_coordinators_hides_no_lost_quorum`.
