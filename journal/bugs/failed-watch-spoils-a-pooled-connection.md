# A failed `WATCH` spoilt a pool's connection

**Found by** an independent test of the clients' fixes, by a model.

**How it showed.** redis-py's `WATCH` failed in a stall. The connection's next caller got `CROSSSLOT` for a transaction of one key.

**Cause.** redis-py sends no `UNWATCH` after an error, and a failed watch kept its slot.

**Fix.** A transaction drops the failed watches of other slots, since it could never have run with them. One of its own slot, or of an unknown one, still aborts it.

**Test.** The script of this name, and `a_failed_watch_stops_a_transaction_unless_it_was_of_another_slot`.
