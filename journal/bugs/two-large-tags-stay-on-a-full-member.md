# Two large tags stayed on a full member

**Found by** a model's independent test of placement.

**How it showed.** Two hash tags of 45% of a volume each shared a member, which refused their writes. Another member of its zone held no data.

**Cause.** Placement evens out weights, and every shard has a base weight beside its bytes. The full member gave its empty shards away and was then even, while the other was as heavy with empty shards alone.

**Fix.** After levelling, a member that is still past 85% gives its largest shard to the emptiest member that has room for it, if that ends with fewer bytes than the giver had. Only shards of twice the mean weight
move in this way, so a cluster that is evenly full copies no more than before. The shard can't move back, since the giver has no room for it.

**Cost.** One copy of that shard, and perhaps one more replica set.

**Tests.** `a_full_member_gives_one_of_its_large_shards_away_though_the_weights_are_even`, and `operator/two_large_tags_stay_on_a_full_member.py`.
