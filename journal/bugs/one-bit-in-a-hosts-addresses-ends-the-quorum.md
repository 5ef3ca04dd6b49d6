# One flipped bit on one host made every coordinator give up its log

**Found by** an independent test of the core, by a model.

**How it showed.** In one host's `clusters/ID.json`, the lineage turned from 0 to 1, and that host rebooted while the orchestrator was down. The coordinators set their logs aside, and the cluster waited for `ebb recover`.

**Cause.** The file counted as hints, and had no checksum. But a lineage is believed wherever it comes from, and spreads to every member. The controllers' lineage in `controller-addresses` had no checksum either.

**Fix.** Both have one. A damaged directory counts as one that can't be parsed: members pass over it, and the agent writes it again once it hears from the orchestrator. A damaged lineage in `controller-addresses` counts as none, and the next leader gives it again. Release 0.4.0 ignores both checksums, and its files get one when this release first uses them.

**Rejected.** Believing only the lineage that a peer gives. The directory may be the only way in which an old quorum hears of a recovery.

**Cost.** Any flipped bit now hides the whole directory from that host's members until the orchestrator is back. Files that 0.4.0 writes or reads are not checked.

**Tests.** `no_flipped_bit_gives_a_member_another_directory`, `a_damaged_directory_is_not_published_again`, `no_flipped_bit_gives_a_lineage_that_nobody_had`, and the script of this name.
