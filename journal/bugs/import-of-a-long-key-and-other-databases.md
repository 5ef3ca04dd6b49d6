# `ebb import` skipped a legal hash, and left other databases out in silence

**Found by** a model's independent test of backups and upgrades.

**How it showed.** A hash with a key of 1,200 bytes and 30,000 deadlines got "request is too large". A server's database 1 was never mentioned. Keys that end at the last possible time were skipped, or lost their deadline.

**Cause.** Each field's deadline repeats the key in one transaction. Nothing asked about other databases. A life is rounded up by 1 ms, and sent a little later.

**Fix.** Such a hash is built under a short key, and renamed. The command warns of each other database that has keys. A life ends at least 139 years before the last possible time.

**Cost.** One more call to each source. The warning doesn't change the exit code.

**Tests.** `export_of_a_hash_with_a_long_key_cannot_be_imported` and `each_type_is_imported_from_a_server_and_what_does_not_fit_is_named`. The longest life has none.
