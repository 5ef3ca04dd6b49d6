# In 3 zones, one slow member stalls writes though its zone has sound members

**Found by** an independent test of the fixes for slow links, by a model. Those fixes caused it. **It is open.**

**How it showed.** With a round trip of 900 ms to one of nine members, writes stalled for 7 to 25 s in 6 of 10 runs. Before, they stalled for about 2 s.

**Cause.** A late member is waited for whenever no zone is to spare, without asking whether another member of its own zone could stand in.

**A fix to try.** Wait only if every member of that zone is as slow. Failing that, undo the wait.

**Test.** The script of this name, which is expected to fail.
