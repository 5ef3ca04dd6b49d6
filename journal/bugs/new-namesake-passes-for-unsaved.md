# A cluster that is created again is taken for an unsaved one

**Found by** the simulator at 4ab60a8b, with `--stores` and seed 1799570040.

**How it showed.** A cluster was destroyed, and the orchestrator restarted. An `apply` of the same name was acknowledged, and the cluster wasn't there. No event said so.

**Cause.** The first guess was the old store that the seed puts back next. It plays no part. A restarted store takes a creation once it has proposed a term, and until the keepers have saved that term, a change is a draft of the record before it. A new cluster has no such record, so its draft had term 0.

The [rule for unsaved namesakes](unsaved-namesake-displaces-a-live-cluster.md) voids one whose term is below that of a list of keepers which began with its predecessor. The last term's list is such a list, if the destruction was in that term. So any host that joined in that moment had the new cluster dropped. The term stayed the same, and the command was acknowledged.

A directed test then found a worse form. A store from that moment is put back, and a host that has been away since joins first. The cluster is dropped although it has folders by then, and its grave keeps the keepers' record of it out.

**Options.** None of the rejected ones was built.

- Drop namesakes only while the keepers are being read. That mends the seed, but not the store that is put back.
- Void no draft. But a draft from a store that was then lost is just what the rule is for.
- Refuse a creation until the term is saved. That is sound, but an `apply` just after `ebb up` would fail now and then.
- Give a namesake's first draft the proposed term. Its id is new, so there is no other copy that it could wrongly outrank.

**Fix.** The last. No format changes.

**Tests.** `a_cluster_that_is_created_again_as_a_term_begins_outlives_a_hosts_return` and `…_outlives_a_store_from_that_moment`. Both fail without the fix.
