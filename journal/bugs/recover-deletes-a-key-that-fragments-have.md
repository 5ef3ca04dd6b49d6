# `ebb recover` deleted a key that two logs had

**Found by** an independent test of disks and storage, by a model.

**How it showed.** A key in a bad block was deleted, though its only write was sound in the fragments of both other replicas.

**Cause.** Holders gave rows only from trees, and no tree could get past an earlier lost entry.

**Fix.** In a salvage, each log and fragment that meets the primary's log gives a layer. See [What a salvage keeps](../what-a-salvage-keeps.md).

**Cost.** A holder that has no rows of a hole reads its log once for each 2 MiB of rows that the log has there.

**Test.** `a_recovery_keeps_a_key_from_fragments_though_no_log_has_an_earlier_entry`, and the script of this name.
