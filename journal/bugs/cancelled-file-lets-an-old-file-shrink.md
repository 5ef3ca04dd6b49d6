# A cancelled file let an older one shrink a cluster

**Found by** a model's independent test of the fixes for old files. 0.6.0 has it too.

**How it showed.** A file with 3 members, a scale to 9, a mistaken file with 6, and a cancel. The first file then shrank the cluster to 3.

**Cause.** The mistaken file emptied `scaled_away`, and the cancel didn't bring that back.

**Fix.** The operation keeps what a file has emptied, and its cancel restores it.

**Cost.** A JSON field with a default, which 0.6.0 drops.

**Tests.** `an_old_file_shrinks_nothing_after_an_edit_of_the_zones_or_a_cancelled_file`, and `operator/cancelled_file_lets_an_old_file_shrink`.
