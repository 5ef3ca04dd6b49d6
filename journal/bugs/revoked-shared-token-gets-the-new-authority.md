# The revoked shared token gets the new authority

**Found by** an independent test of access guards, by a model.

**How it showed.** A control machine that had missed the upgrade traded the revoked token for the authority's key.

**Cause.** The list of controllers that may do so was never emptied on a lone controller, and no revocation concerned it.

**Fix.** Every controller empties the list once `shared` is revoked or the key has been rotated.

**Cost.** Such a machine then joins with an admin's token.

**Test.** The script `revoked_shared_token_gets_the_new_authority`.
