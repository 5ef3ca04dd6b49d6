# The old program strips signatures after a finalize

**Found by** an independent test of the fixes of access, by a model.

**How it showed.** With one of four keepers away, no request could be saved. A second loss of the store then revived a revoked token.

**Cause.** A control machine that is rebuilt with 0.4.0 leads for a second, and agents replace their signed records with its unsigned ones. It came with the signing of records.

**Fix.** Once its home or the store shows format 2, an agent writes no unsigned record or label. The old program so gets no term, and changes to the new one as before.

**Cost.** No member is added while a controller of 0.4.0 leads a finalized installation.

**Tests.** `an_agent_keeps_its_signed_records_and_labels_from_a_store_that_signs_nothing`, and the script `old_program_strips_signatures_after_finalize`.
