# A revoked token's waiting command ran if its name was issued again

**Found by** an independent test of access, by a model.

**How it showed.** An `apply` waited for a silent cluster. Its token was revoked, and another was made with its name. The `apply` then lifted deletion protection.

**Cause.** The transaction looked the token up by name.

**Fix.** The writer compares the token that was shown with the stored one, just before the transaction. That covers the steps of `ebb recover` too.

**Cost.** None.

**Tests.** `security/reissued_name_revives_a_revoked_token`, which failed before the fix, and `a_new_token_does_not_vouch_for_a_revoked_one_of_its_name`.
