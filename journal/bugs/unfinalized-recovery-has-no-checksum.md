# After an upgrade, `recovery` has no checksum until a finalize or a rotation

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** A flipped bit in the root key passes unnoticed. After a lost store, the sound copy adopts no cluster. The volumes stay.

**Cause.** A controller rewrites the file only if its content differs, so that it can start on a full disk.

**Open.** No fix was tried, for lack of time. It could also rewrite a file that lacks a checksum, if a failure of that didn't stop it.

**Test.** The script `unfinalized_recovery_has_no_checksum`, which is expected to fail.
