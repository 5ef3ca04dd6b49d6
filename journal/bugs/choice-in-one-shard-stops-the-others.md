# A choice in one shard stopped the same members' other shards

**Found by** an independent test of the recent fixes, by a model. The [fix that lets a person choose](named-replica-overwrites-a-right-one.md) among replicas caused it, and it was never released.

**How it showed.** All three replicas of one shard differed, and db-1 was right. In 31 other shards only db-1 differed. After `ebb replace db db-2 db-3`, 27 to 31 of those stopped serving. If the two were then away for 25 s, db-1's wrong rows replaced theirs.

**Cause.** The map kept the choice by member, and applied it in every shard with a mismatch. So two sound replicas that agreed ranked below the one known to differ.

**Fix.** The map keeps it by member and shard. The leader records it only in shards that wait for a choice, and only against holders that they choose among. A split hands it on.

**Not chosen.** Counting it only against replicas that differ or have holes needs no new state, but would overrule two right replicas that can mend each other.

**Cost.** A new step in the coordinators' log, from format 2.

**What is left**, by reading and not reproduced. The operator keeps the choice by member. If another shard comes to wait for a choice before those members have left it, the same choice is applied there.

**Tests.** The script of this name, and `a_choice_counts_in_no_shard_where_those_chosen_against_agree`.
