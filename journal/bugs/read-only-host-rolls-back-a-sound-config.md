# A host whose file system turned read-only rolled back a sound config

**Found by** an independent test of the operator, by a model. The fix for [a dead disk](dead-disk-rolls-back-a-sound-config.md) had missed it.

**How it showed.** In mid-change a host's folder turned read-only, and its member's pod was deleted. A second later the config was rolled back, because "db-2 could not start with the new config".

**Cause.** An exit with no code was taken for a signal. The agent also reports no code when it can't start the process at all.

**Fix.** A pod that never ran is no evidence against a config. It costs nothing.

**Tests.** `a_pod_that_its_host_cannot_start_rolls_nothing_back` in `crates/operator/tests/stories/config.rs`, and the script of this name.
