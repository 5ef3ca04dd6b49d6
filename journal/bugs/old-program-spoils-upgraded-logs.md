# After an upgrade that was called off, the next one cut the logs

Found by an independent test of upgrades, by a model. The log's trailer caused it, and no release had it.

**How it showed.** The new program started some members once. The person went back to 02cd9fd, which took writes. At the next upgrade those logs counted as damaged, and `ebb recover` lost 597 of 2,624 keys.

**Cause.** The log gained trailers with no version raised. 02cd9fd took one for a frame and appended after it, and the new program saw a gap there.

**Fix.** The volume's `identity` file is written in format 2 before anything else, so 02cd9fd refuses the volume. A frame that follows a trailer is accepted too.

**Cost.** A member that has started once on this release can't go back.

**Tests.** `an_earlier_releases_identity_is_taken_and_raised_so_that_it_refuses_the_volume` in `crates/storage/tests/storage/restarts.rs`, the test in `crates/storage/src/disk/recovery.rs`, and the script of this name.
