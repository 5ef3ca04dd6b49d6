# One flipped bit in `identity` stopped a member for good

Found in the project's own records.

**Cause.** The file has the disk id that seeds the log's checksums, so no log can be read without it, and there was only one.

**Fix.** There is a second, `identity.spare`. A start takes whichever is sound, and writes the other again. With both gone it refuses as before.

**Tests.** `either_identity_file_makes_good_the_other` in `crates/storage/tests/storage/restarts.rs`, and the script of this name.
