# A shrink with five large tags never ended

**Found by** an independent test of the operator's fixes, by a model.

**How it showed.** It was accepted, and then waited for room.

**Cause.** Each member reports only its largest shard, so admission saw three outsized shards where there were five.

**Fix.** If any shard is outsized, the orchestrator asks for the size of each before it judges a request. Every release answers that question, so the fix doesn't wait for `--finalize`.

**Cost.** One more round trip for such a cluster. If it gets no answer in time, admission goes by members' largest shards, as before.

**Tests.** `a_shrink_is_refused_if_some_member_would_need_a_third_outsized_shard`, and the script `shrink_with_five_large_tags_never_ends`.
