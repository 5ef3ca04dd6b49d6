# An old recovery file undoes a rotation

**Found by** an independent test of access guards, by a model.

**How it showed.** While one host was off, the others joined a control machine that had only the old key, and dropped the new one.

**Cause.** Until a rotation ends, hosts trusted both keys for every purpose.

**Fix.** A host takes only its newest key for a controller, and both for its peers. Hosts hear of a key once most controllers have it.

**Cost.** `recovery` must be copied as soon as the rotation begins, as the command says.

**Test.** The script `old_recovery_file_undoes_a_rotation`.
