# A leaver that had passed its proof was not called back

**Found by** a model that read the code, and then wrote a script.

**How it showed.** Six members in three zones were shrinking to three. A pause came during the first proof. Later a staying member died, and no key could be written for 60 s, although that zone's leaver was up.

**Cause.** The coordinators commit a proof, and only then does the ledger record `verified`. The pause refused the record. So the coordinators let the leaver stand in for nobody, while the planner saw `drained` and expected it to stand in. An operator's crash between the two steps does the same.

**Fix.** The planner now goes by what it sees. A `drained` leaver that holds no replica, 10 s after its zone was needed, is taken back, which voids its proof.

**Rejected.** Reporting the coordinators' mark to the planner would be exact, but needs a new message, and so wouldn't work before a finalize. The first version asked whether the coordinators called the leaver drained. That turned false as soon as the exclusion was lifted, so the planner excluded it again before it had stood in.

**Test.** The script of this name.
