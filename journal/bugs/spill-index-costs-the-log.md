# A stand-in's damaged spill file was never repaired

**Found by** an independent test of the storage engine, by a model.

**How it showed.** One bit flipped in the index of a stand-in's spill file, and the stand-in went on acknowledging writes. When the other two zones lost their
disks, `ebb recover` lost every write since the third replica had left.

**Cause.** A rebuilt table replaced its original in trees, but not in logs. And nobody told the coordinators of a log that couldn't be read.

**Fix.** Spill files are replaced too. A member reports a log with an unreadable part as endless, so its stand-in is filled at once, maintenance or not.

**What failed.** At first the copy's order was withdrawn before the primary had confirmed it, since the damaged log went as soon as the files were in. An order
now stands once they are.

**Cost.** A read error that passes can cause a copy that wasn't needed.

**Tests.** `a_spill_file_whose_entries_are_sound_is_written_again_from_them`, the script of this name, and `damaged_stand_in_is_never_filled`, which lost all 768 keys
without the fix.
