# A key in the form of an old receipt was left out of backups

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Such a key was acknowledged, and was missing from 5 of 5 restores and from an export.

**Cause.** Backups drop what `is_old_receipt` matches. That took any hash tag, and nothing refused such a key.

**Fix.** Only the one tag that the first release used for each slot matches, so stored keys with any other come back into scans and backups. A write of a key that still matches gets an error.

**Cost.** Those names are reserved. One that a client wrote under an earlier release stays hidden with the receipts.

**Tests.** `a_key_that_would_be_hidden_as_an_old_dedup_record_is_never_written`, and the script of this name. Two tests that planted receipts with `SET` now plant them in the store, or through release 0.4.0.
