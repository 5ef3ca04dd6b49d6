# A log that waits for room rang no alarm

**Found by** the model that fixed a hidden split, when a storage test timed out now and then.

**How it shows.** A start flushes, which logs, and the disk is then full. The store's timed work, such as checking a damaged table again, waits until something else wakes it or there is room.
No harm was shown on real processes.

**Cause.** The log's thread keeps the store's alarm, and looked at it only between batches.

**Fix.** It also looks at each try for room. That costs nothing on a disk that has room.

**Test.** `a_table_is_checked_again_while_the_log_waits_for_room`. It once lost that workload, which a review by a model caught. It now logs 2,000 entries on the full disk, and times out without the fix. One entry wasn't enough, as it fitted the segment.
