# One hung upload stops all cuts

**Found by** an independent test of the fixes of backups, by a model.

**How it showed.** No cut came for over 200 s after one upload of 6 MiB went unanswered.

**Cause.** The fix of `backup_never_ends_on_a_slow_link` gives every upload the time that it would take at 8 KiB/s.

**Fix.** None yet. The limit could begin at 30 s, and double after each timeout.

**Cost.** It is open.

**Test.** The script `one_hung_upload_stops_cuts`.
