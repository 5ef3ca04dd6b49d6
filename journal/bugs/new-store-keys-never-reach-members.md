# New store keys never reach members

Found by an independent test of other systems' bug reports, by a model.

- **How it showed.** After all agents were restarted with new keys, the backup stopped when the old ones were withdrawn.
- **Cause.** Pods outlive their agent, and went by the variables that they had inherited.
- **Fix.** An agent writes its `AWS_*` variables to a private file in memory, which its pods read before each call.
- **Test.** The script.
- **Set aside.** Restarting the pods, since a change of keys should cost no failover.
