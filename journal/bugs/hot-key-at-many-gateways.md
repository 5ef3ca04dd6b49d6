# With over 64 gateways on one slot, a crash gave `UNCERTAIN`

Found by an independent test of clients and gateways, by a model.

**How it showed.** Clients at 81 gateways raised one counter while its primary was killed. About 60 got `UNCERTAIN` at once.

**Cause.** A slot kept its 64 highest sessions, so live gateways kept evicting each other. A gateway that had run for long was the first to go.

**Fix.** A gateway raises its generation on a slot that it uses every 5 minutes, and keeps its seat. A slot reuses only a seat that is 15 minutes behind
the newcomer, and otherwise grows, up to 4,096 seats. It stores a floor below which it takes no unlisted session. A gateway whose time of day is far
ahead can still evict a live one, which costs at worst an `UNCERTAIN` in a failover, and the others then count on from its generation.

**Cost.** The list has a second format, in pages of 64, and the first is still read. A page is rewritten once in 5 minutes for each gateway and slot.

**Tests.** `a_thousand_live_gateways_keep_their_dedup_records_among_many_dead_ones` and `the_rows_of_the_first_format_are_read_and_swept` in the
`replication` crate, and `regressions/wrong/hot_key_at_many_gateways.py`.
