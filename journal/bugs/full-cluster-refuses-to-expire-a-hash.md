# A full cluster refuses to expire a hash whose fields have deadlines (open)

**Found by** a test of the fix for full disks. 0.6.0 refuses it too.

**How it shows.** On a full shard, `EXPIRE` of a hash that has a field with a deadline gets `OOM`. `DEL` works.

**The cause**, from reading. In that layout the key's deadline takes 9 bytes of the value instead of 1, and that counts as growth.

**The attempt.** None was built. The value's head should be left out of its growth.

**The test.** `regressions/outage/full_cluster_refuses_to_expire_a_hash.py` is expected to fail.
