# A bad config stayed after a lost store

**Found by** an independent test of upgrade and recovery, by a model.

**How it showed.** Every pod was deleted, `cacheSize: 1PiB` was applied, and the store was lost before there were new pods. Every member exited with 78 for good.

**Cause.** A rollback went to the settled config, which only the store had, or to that of a running member.

**Fix.** Failing both, it goes to the spec from which the open change began, which the volumes' labels have. New pods start on that one too, so a new config
still goes to one batch at a time.

**Cost.** None.

**Tests.** `a_bad_config_is_rolled_back_though_every_pod_and_the_store_are_lost`, and the script of this name.
