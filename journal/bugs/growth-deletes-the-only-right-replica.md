# A growth deleted the only right replica

**Found by** an independent test of differing replicas, by a model.

**How it showed.** With all three replicas in doubt, a growth from 3 to 6 members left 40 of 95 acknowledged values on no disk.

**Cause.** Only proofs heeded the alarm. Placement still moved the shard, from any of the three, and a member that stays frees its old copy with no proof.

**Fix.** A replica in doubt is copied only if the shard lacks a live copy, or one of its members is leaving.

**Cost.** A growth doesn't balance such shards until a person has chosen.

**Later.** Those two cases could still free a right copy, and [now wait too](retirement-chooses-among-differing-replicas.md).

**Tests.** `a_growth_moves_no_shard_whose_replicas_are_all_in_doubt`, and the script of this name.
