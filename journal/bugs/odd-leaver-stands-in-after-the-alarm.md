# An odd leaver stands in after the alarm

**Found by** an independent test of the fixes of recovery, by a model.

**How it showed.** 25 of 100 keys read wrong, after a paused replacement of an odd replica and the loss of its successor's disk.

**Cause.** By reading, a round that doesn't compare the leaver drops its verdict, though it keeps its rows.

**Fix.** None yet. The verdict should last until the member takes a new copy or is destroyed.

**Cost.** It is open.

**Test.** The script `odd_leaver_stands_in_after_the_alarm`.
