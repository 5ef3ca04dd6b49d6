# A key in the form of an old receipt is left out of backups

**Found by** an independent test of the operator's tools, by a model.

**How it shows.** Such a key was acknowledged, and was missing from 5 of 5 restores and from an export.

**Cause.** Backups drop what `is_old_receipt` matches, and nothing refuses such a key.

**Open.** No fix has been tried. A write of one should get an error.

**Test.** The script of this name, which is expected to fail.
