# A bad sector in a member's note stops replacements

**Found by** an independent test of disks and storage, by a model.

**How it showed.** The sector under one member's `map-version` went bad, and then another zone's machine died. Writes were refused 94 s later. With a sound sector they resume in 10 s.

**Cause.** A note is written in place and is smaller than a block, so the kernel must read the block first. That fails each time, the error is dropped, and the member notes no more maps.

**Fix.** If a write in place fails, the file is replaced, and a failure of that is logged. `status` names members that are up and have noted nothing for 10 s, which no test shows.

**Test.** `regressions/outage/bad_sector_in_a_note_stops_replacements.py`.
