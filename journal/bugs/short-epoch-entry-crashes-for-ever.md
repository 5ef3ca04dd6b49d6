# One huge entry made members crash for ever

Found by an independent test of stress and guards, by a model.

**How it showed.** One of three zones froze while 280 clients each sent `GET` and `INCR` on a fresh value of 1 MiB. The other members panicked on a
frame of 293 MB, and again after each restart.

**Cause.** A value that was read from an uncommitted write wasn't charged to its request, though the reply went into a receipt. An epoch with too few
replicas then copied all those receipts into one entry, which another fix has ended.

**Fix.** Every value that a request reads is charged. Requests that waited for a primary, and so started uncharged, read 16 MiB in one go, and their
gateways send the rest again. A log whose oldest receipt has waited nearly 10 s for its commit takes no more writes. So no sync comes near a log frame's
4 GiB. A frame between members takes any entry that a log can hold, so a volume with such an entry passes it on. A copy takes the largest receipt.

**Cost.** None in format.

**Tests.** `an_uncommitted_value_counts_as_read` and `tests/bounds.rs` in the `replication` crate, `the_largest_dedup_record_goes_in_a_copy` in `storage`,
`a_frame_takes_the_largest_entries_of_an_earlier_release` in `net`, and `regressions/outage/short_epoch_entry_crashes_for_ever.py`.
By hand, two homes in which 02cd9fd had panicked converged within 9 s of a start on this build.
