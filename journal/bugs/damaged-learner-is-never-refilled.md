# A learner that found a bad block got no new copy while its shard took writes

**Found by** an independent test of the storage engine, by a model. 02cd9fd doesn't have it.

**How it showed.** A sidelined member's scrub found a flipped bit. Its shards stayed on two full copies for 200 s under a light load, with no blocker in `status`, and were copied a second after the writes stopped.

**Cause.** A learner is called for files only once a probe has found its log unusable. Probes go out after a silence, and this one went on acknowledging entries.

**Fix.** A learner that is to be filled is probed when it has synced more entries and still isn't full. It costs nothing.

**Failed attempt.** Probing at every acknowledgement that isn't full looped for ever with a learner whose new files were waiting for a sync.

**Tests.** `a_learner_that_is_damaged_while_its_shard_is_busy_gets_a_copy` in `crates/replication/tests/stories.rs`, and the script of this name.
