# A write was acknowledged before its primary's new epoch had opened

Found by an independent test of the replication core, by a model.

**How it showed.** In a planned move, a proposed primary sealed two replicas, logged the entry that opens its epoch, and crashed. The old primary went
straight on into the next epoch, acknowledged a write that had been waiting, and crashed too. The next epoch took the first one's log, which lacked the
write. No disk was lost, and `status` said safe.

**Cause.** This is figure 8 of the Raft paper. A primary that succeeded itself went on committing whatever all replicas had synced. But an old epoch's
entry on three disks can still be outranked by a log from a superseded proposal, until those disks also have an entry of the new epoch. The primary
also kept each follower's last acknowledgement, though such a proposal may have replaced those entries, so a write could be answered on two disks.

**Fix.** An epoch commits nothing until its first entry is synced by all who take part. It is the rule by which an escorted epoch begins to serve, now
written once. An acknowledgement is carried into the next epoch only as far as the commit index.

**Cost.** Writes that are in flight when a primary succeeds itself wait for one more sync at most. No format changes.

**Tests.** The two stories `a_primary_that_succeeds_itself_...` in `crates/replication/tests/stories.rs`, and
`regressions/loss/write_committed_before_its_epoch_opens.py`.

The simulator had passed over 100,000 seeds with this bug, since its followers got a whole backlog in one batch, and the loss takes a further crash. It now
sends in pieces, and checks after every step that no log which lacks a committed entry could win. With `FirstEntryFirst` off, that fails in about one seed
of 40 that supersede an opened epoch. A first scheme, which crashed a leaver's successor, never found it: the lead leaves a leaver before its data does.
