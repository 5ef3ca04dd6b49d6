# A bad sector in a member's note stops replacements

**Open. Found by** an independent test of disks and storage, by a model.

**How it showed.** The sector under one member's `map-version` went bad, and then another zone's machine died. Writes were refused 94 s later. With a sound sector they resume in 10 s.

**Cause.** A note is written in place and is smaller than a block, so the kernel must read the block first. That fails each time, the error is dropped, and the member notes no more maps.

**Not yet tried.** Replace the file when a write in place fails, log that, and have `status` name members that are up but have not noted.

**Test.** `regressions/outage/bad_sector_in_a_note_stops_replacements.py`, which is expected to fail.
