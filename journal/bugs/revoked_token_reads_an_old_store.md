# A revoked token could read an old store, and add hosts to a lost one

**Found by** a review of the manual's weakened promises, by a model.

**How it showed.** With the store put back and the keepers away, a revoked token still ran `status` and `logs`. With the store lost, the revoked `admin` token could enrol a host.

**Cause.** It was a choice: an old store looks like a current one, and monitoring is needed most while the keepers are away.

**Fix.** A lone controller stamps its last revocation in a folder outside the store. While the keepers are away, a token may read, or add a first host, only if the stamp is an original and the store has reached it.
Several controllers have no such proof, so tokens there wait for the keepers.

**Cost.** With several controllers, or a rebuilt one, metrics and the web page are refused until most keepers answer. Commands on a control machine work.

**What is left.** A snapshot of the whole control machine's blocks takes the stamp back too, and looks exactly like a reboot. Refusing in both cases would blind monitoring after every power cut, so a token that was revoked since can read until the keepers answer.
A rebuilt control machine can't tell a forgotten host from one in service, since both have a sound certificate and it has no other source than they. If it refused both, no store could be rebuilt.
It drops that host when any other rejoins, and the host can forge no record meanwhile.

**Tests.** `tokens_and_revocations_outlast_an_old_or_lost_store` and `a_token_reads_a_current_store_while_the_keepers_are_away`.
