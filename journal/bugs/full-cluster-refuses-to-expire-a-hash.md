# A full cluster refused to expire a hash whose fields have deadlines

**Found by** a test of the fix for full disks. 0.6.0 refuses it too.

**How it showed.** On a full shard, `EXPIRE` of a hash that has a field with a deadline got `OOM`.

**Cause.** In that layout the key's deadline takes 9 bytes of the value instead of 1, and that counted as growth.

**Fix.** Growth leaves those 8 bytes out, of the old value and of the new. Forgiving any 8 bytes would have let `PERSIST`, `HSET` and `EXPIRE`
in turn grow a hash for ever.

**Cost.** A full shard reads the first 16 bytes of each old value, where it read only the size.

**Tests.** `a_full_shard_gives_a_deadline_to_a_hash_whose_fields_have_some_and_makes_no_room_by_that`, and the script
`full_cluster_refuses_to_expire_a_hash`.
