# One hung upload stops all cuts

**Found by** an independent test of the fixes of backups, by a model.

**How it showed.** No cut came for over 200 s after one upload of 6 MiB went unanswered.

**Cause.** The fix of `backup_never_ends_on_a_slow_link` gives every upload the time that it would take at 8 KiB/s.

**Fix.** An upload is sent again after 30 s, or three times the longest of the last ten minutes. Each try gets three times as long as the one before. Between tries a small call asks whether the store answers at all, so a member with a hung link or mount fails within about a minute, and its followers stand in.

Watching the body's progress would be exact, but the library shows none. Failing the upload instead of repeating it would start a slow link's whole piece again.

**Cost.** On a slow link a member's first upload is partly sent twice or more.

**Tests.** `an_upload_that_is_lost_costs_30_s_and_a_slow_link_costs_its_failed_tries_only_once`, and the script `one_hung_upload_stops_cuts`.
