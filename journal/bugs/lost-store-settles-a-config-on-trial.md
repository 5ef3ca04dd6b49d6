# A lost store ended the trial of a config

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The store was lost once the first zone had a config that the others couldn't run. It was never rolled back, and took down two zones.

**Cause.** Only the store had the settled config. Without it the operator took the first member's, and batches begin with that member.

**Fix.** The labels have the settled config, and it is adopted with the newest request. With labels from earlier releases, the config from which the
change began comes first if a member runs it.

**Cost.** One more optional field in a label.

**Tests.** `a_config_is_still_on_trial_after_the_store_is_lost`, `a_config_is_still_on_trial_if_the_labels_lack_the_settled_one`, and the script of this name.
