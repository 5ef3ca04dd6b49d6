# A finalize returned before `recovery` knew of it

**Found by** an independent test of upgrades, by a model.

**How it showed.** `ebb upgrade --finalize && cp recovery ...` copied the file as it was before the finalize. It changed 0.7 s later.

**Cause.** The leader noted the format in a round that runs once a second, and the command waited only for the upgrade's stage.

**Fix.** The leader saves the file before it reports that stage.

**Cost.** One more sync in the finalize.

**Limits.** Another controller's file follows in that controller's next round, so the manual says to copy the leader's. The same test saw `ebb ca --rotate` refused just after a finalize, with a controller away, because a process looks for the new format twice a second. We left that: the refusal changes nothing, and the command can be repeated.

**Tests.** `an_upgrade_is_called_finalized_only_once_the_key_bundle_says_so`, and the script `finalize_returns_before_recovery_knows`.
