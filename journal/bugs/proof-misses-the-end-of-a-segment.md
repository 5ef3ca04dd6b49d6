# A proof passed a segment that had lost its end

**Found by** an independent test of disks and storage, by a model.

**How it showed.** The last 16 KiB of a segment with no mirror read as zeros, and a volume was destroyed all the same.

**Cause.** The check asked the file where it should end.

**Fix.** The process remembers the last frame of each segment that it has written or read, and a check must find it.

**Cost.** None to speak of.

**Test.** `a_segment_that_has_lost_its_end_fails_the_reading_without_a_mirror`, and the script of this name.
