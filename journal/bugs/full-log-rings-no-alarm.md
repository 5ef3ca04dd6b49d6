# A log that waits for room rings no alarm (open)

**Found by** the model that fixed a hidden split, when a storage test timed out now and then.

**How it shows.** A start flushes, which logs, and the disk is then full. The store's timed work, such as checking a damaged table again, waits until something else wakes it or there is room.
No harm was shown on real processes.

**Cause.** The log's thread keeps the store's alarm, and looks at it only between batches.

**Why it is open.** No fix was tried. The test first lost that workload, which a review by a model caught.

**Test.** `a_table_is_checked_again_while_the_log_waits_for_room` has that workload, and is expected to fail now and then.
