# Failed starts and then one kill rolled back a sound config

**Found by** an independent test of the fixes to the operator, by a model.

**How it showed.** A host's file system was read-only for 10 s, so a pod with the new config couldn't be started. It then ran for 10 s and was killed once. The config was rolled back.

**Cause.** The [earlier fix](read-only-host-rolls-back-a-sound-config.md) looked only at the last exit, so the failed starts still made a crash loop.

**Fix.** A streak counts the exits that had no process, and only the others are held against a config. It costs nothing.

**Tests.** `a_pod_that_its_host_cannot_start_rolls_nothing_back` in `crates/operator/tests/stories/config.rs`, and the script of this name.
