# Four small leads

Each was seen once in independent tests by a model.

**`shards` lowered on a stopped cluster: harmless.** A cluster that was split to 32 shards and stopped refuses
`shards: 16`, by the count that the operator last recorded. A lower number passes only if that record is behind, as
just after a split or a lost store. Nothing merges shards, so the cluster then keeps those that it has, and converges.

**`get clusters -o yaml` leaves out a stopped cluster: meant.** Applying a spec starts its cluster, so listing it would
make `get clusters -o yaml | ebb apply -f -` undo a stop. `status` lists it, and the docs now say so.

**The proxy gave up after 29.1 s: the page was wrong.** A write is given up in the last second of its wait, so that the
answer comes within the 30 s. The audit's check always allowed that, and its page now says so.

**`ebb bench --keys 4294967295` aborted: fixed.** The checker asks for 4 bytes a key at once, and aborted where the
machine refused that. With inserts, the number of a key's group could also overflow. Both are now refused with exit 2
(`a_bench_with_more_keys_than_can_be_checked_is_refused`).
