# A request could run twice once its receipt was given up

**Found by** a model's reading of the salvage.

**How it showed.** In a test, an increment ran, the block with its receipt was given up, and the gateway's next copy ran again.

**Cause.** A slot with no list of sessions, or a seat with no cell, looked as if nothing had run. Rows beyond a lost one could also come back into view as another session's.

**Fix.** The entry that opens a salvage's epoch *restarts* the list of each slot in the ranks that were shown. There a session gets a seat only for a request of which no other copy can have run, which the gateway
already says. Any other gets `UNCERTAIN`. Each new cell or seat deletes the row after it, so none that was left is reached.

A floor wasn't possible, since the generations were in the rows that are lost. Waiting until all requests have expired would rest on the gateways' clocks.

**Cost.** The mark is for good: in those slots, a gateway's first write gets `UNCERTAIN` if a failover leaves it in doubt. A list's page has a new variant, written only by a salvage.

**Limit.** A request's first copy counts as new. It could still run twice if it were held up in the network for the whole recovery, while a later copy ran, and yet arrived within its lifetime. A test of this is expected to fail.

**Tests.** `a_request_whose_receipt_is_given_up_does_not_run_again` in `crates/replication/tests/damage.rs`, and `a_restarted_list_...` in `crates/replication/src/receipts/tests.rs`.
