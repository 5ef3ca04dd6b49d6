# A request could run twice once its receipt was given up

**Found by** a model's reading of the salvage.

**How it showed.** In a test, an increment ran, the block with its receipt was given up, and the gateway's next copy ran again.

**Cause.** A slot with no list of sessions, or a seat with no cell, looked as if nothing had run. Rows beyond a lost one could also come back into view as another session's.

**Fix.** The entry that opens a salvage's epoch *restarts* the list of each slot in the ranks that were shown. There a session gets a seat only for a request of which no other copy can have run, which the gateway
already says. Any other gets `UNCERTAIN`. Each new cell or seat deletes the row after it, so none that was left is reached.

A floor wasn't possible, since the generations were in the rows that are lost. Waiting until all requests have expired would rest on the gateways' clocks.

**Cost.** The mark is for good: in those slots, a gateway's first write gets `UNCERTAIN` if a failover leaves it in doubt. A list's page has a new variant, written only by a salvage.

**An attempt to end the mark** is [`restarted-list-ends-its-mark.patch`](../../experiments/attempts/restarted-list-ends-its-mark.patch). It takes a session whose generation is far above a seat's for one that began after the restart.
`long_after_its_restart_a_list_...` then passes, with the other tests of the lists. But the patch's own test shows a write that ran before the restart being due again, when other gateways' clocks are behind.
Both tests leave the same seats and send the same request, so no rule that goes by those can pass both. It wasn't kept.

**A first copy that comes late.** It counts as new, though a later copy may have run before the recovery. A write's first copy was already stopped by the [fence](uncertain-lands-later.md),
since an epoch takes no copy that was sent before it began. The test that said otherwise left the fence out. But a numbered read, or a request to drop receipts, didn't have to pass it. Such a copy got its
session a seat, and the next copy of a write that had followed it then ran again. Now every numbered request passes the fence. So those two kinds also take one more round trip when they come first in an
epoch, or race with another gateway's write on their slot.

**Tests.** `a_request_whose_dedup_record_is_given_up_does_not_run_again` in `crates/replication/tests/damage.rs`, `a_restarted_list_...` in `crates/replication/src/dedup/tests.rs`, and
`a_first_copy_that_arrives_after_its_receipt_is_given_up_...` in `crates/member/tests/stopped_clock.rs`.
