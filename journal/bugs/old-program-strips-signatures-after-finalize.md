# The old program strips signatures after a finalize

**Found by** an independent test of the fixes of access, by a model.

**How it showed.** With one of four keepers away, no request could be saved. A second loss of the store then revived a revoked token.

**Cause.** A control machine that is rebuilt with 0.4.0 leads for a second, and agents replace their signed records with its unsigned ones. It came with the signing of records.

**Fix.** None yet. Once format 2 is committed, an agent should keep a signed record over an unsigned one.

**Cost.** It is open.

**Test.** The script `old_program_strips_signatures_after_finalize`.
