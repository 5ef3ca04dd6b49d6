# Backup takes the odd replica

Found by an independent test of the code's design, by a model.

- **How it showed.** A cut from after a repair restored a value that nobody wrote, and `verify` called it sound.
- **Cause.** A piece came from one replica, whatever a comparison had found, and had only checksums of its own.
- **Fix.** A replica that a comparison names gives no piece, and its earlier ones are replaced. Two replicas must agree on [a digest](../digests-in-backups.md), which `verify` and a restore check.
- **Test.** Three stories in `crates/backup/src/tests`, and the script.
