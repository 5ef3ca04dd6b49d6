# A former standby runs `EXEC` unwatched

Found by an independent test of stock clients, by a model.

- **How it showed.** After a shrink and a retirement, valkey-glide ran its transaction at a standby of its old map, and overwrote another client's write.
- **Cause.** Reports of watches went only to the nodes of the present map.
- **Fix.** Any gateway asks before a connection's first transaction, and again after the ranking changes: see [notes of watches](../notes-of-watches.md).
- **Test.** The script, and `every_gateway_knows_of_a_watch_after_its_own_has_died_with_any_other`.
