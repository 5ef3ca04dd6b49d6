# A revoked token whose name was issued again opened an old store

**Found by** an independent test of access, by a model.

**How it showed.** A token was revoked and made again, and the control machine later rebooted. An old store was then put back while the hosts were away, and the revoked token read it. At a store from before the first host, it joined a machine, which became a keeper.

**Cause.** The note of the last revocation began from the tokens that were revoked at the time, and the new token's record had replaced that one.

**Fix.** The note is of the last change to any token.

**Cost.** An old store that lacks only a new token also refuses reads until the keepers answer.

**Tests.** `security/reissued_name_hides_a_revocation`, which failed before the fix.
