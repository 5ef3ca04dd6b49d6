# An unsaved change of users kept a removed user at some gateways

**Found by** an independent test of the controllers, by a model.

**How it showed.** An old store took a `user add` that it couldn't save, and then adopted an earlier removal. The removed user still logged in at 2 of 6 ports.

**Cause.** Both changes had the same version, and gateways take only higher ones. A second unsaved change would even have passed the removal everywhere.

**Fix.** A store without a term counts its changes apart, as it does for records, so they outrank only the version that they began from. They get a version once it has a term.
Users that win an adoption are renumbered if the losers rank as high.

**Rejected.** Only raising the version at an adoption. A store that has yet to read most keepers would then put its old users ahead of the latest.

**Tests.** `regressions/security/lost_user_change_stays_at_gateways.py`, and `an_unsaved_change_of_users_neither_undoes_a_saved_one_at_a_gateway_nor_stays_there`.
