# After an upgrade, `recovery` has no checksum until a finalize or a rotation

**Found by** an independent test of the latest fixes, by a model.

**How it shows.** A flipped bit in the root key passes unnoticed. After a lost store, the sound copy adopts no cluster. The volumes stay.

**Cause.** A controller rewrites the file only if its content differs, so that it can start on a full disk.

**Fix.** Release 0.6.0 has no such state. Its [conversion](../converting-old-homes.md) checks the key against a stored password, and rewrites the file.

**Test.** `a_damaged_root_key_is_noticed_and_the_sound_one_gets_a_checksum`.
