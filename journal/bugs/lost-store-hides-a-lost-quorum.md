# After a lost store, an old list of coordinators keeps `status` from naming `ebb recover`

**Found by** an independent test of the core, by a model. **It is open.**

**How it showed.** Seven coordinators became three while one was away. Then the store and two coordinators' disks were lost. `status` said only that none of the members answers for the coordinators. `ebb recover` works, and lost nothing.

**Cause**, by reading. A new store takes for the coordinators everyone whom any member names, if most of those can't vote. The member that was away adds four former coordinators, so no such majority appears. With the coordinators unknown, `status` names the command only if no member at all may vote.

**Not fixed**, and no fix was tried, for lack of time. The likely one takes the voters of the best log, and not the union, for which the probe must keep each log's position.

**Test.** The script of this name, which is expected to fail.
