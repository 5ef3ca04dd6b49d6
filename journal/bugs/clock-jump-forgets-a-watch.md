# A jump of the clock forgot a watch

**Found by** reading the code, by a model, which then showed it on real processes.

**How it showed.** All hosts restarted with files that seemed two days old, and `EXEC` ran unwatched.

**Cause.** A saved note's age was its file's, by the time of day.

**Fix.** The age is in the file, and a running gateway adds to it every ten minutes of its uptime.

**Cost.** An outage doesn't count toward the day. The small file of a deleted cluster stays.

**Test.** The script of this name.
