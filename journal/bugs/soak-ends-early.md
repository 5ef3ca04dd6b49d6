# A soak ended a moment early

**Found by** the project's audit, at seed 2701.

**How it showed.** With `--soak 4s`, the next cluster began 3.95 s after the last record of the one before.

**Cause.** The first look that found a cluster converged counted the time since the look before it, which could be 2 s.

**Fix.** Time counts only between two looks that both found it converged.

**Cost.** A soak is longer by the time between two looks.

**Test.** `a_soak_counts_from_when_the_cluster_was_first_seen_converged`.
