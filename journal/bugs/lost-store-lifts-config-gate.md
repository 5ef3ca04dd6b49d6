# A lost store let a held config spread

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A config was held on one zone for slowing requests. After the store was lost it reached every member.

**Cause.** The config [counted as settled](lost-store-settles-a-config-on-trial.md), and the usual latency was measured anew on the slowed cluster.

**Fix.** The labels have that latency too, and the adopted operation goes by it. Holding every half-spread config was ruled out: a sound one would need a person.

**Cost.** One more optional field in a label. If the first label to arrive missed an `ebb resume`, the config is held again.

**Tests.** `a_held_config_stays_held_through_lost_and_old_stores_until_it_is_accepted`, and the script of this name.
