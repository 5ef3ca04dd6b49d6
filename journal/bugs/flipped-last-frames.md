# A flipped bit in a log's last frame passed for a torn write

Found by an independent test of storage and disks, by a model.

**How it showed.** After a reboot, two replicas each had one bit flipped in the frame of an acknowledged write. They dropped it, counted as two
witnesses, and the third replica's entry was thrown away.

**Cause.** Only a later frame showed that a frame had been synced, and an idle member writes none.

**Fix.** After each sync, and before anything is acknowledged, the log gets a trailer: an empty frame, which the next frame replaces. A bad frame
before it is damage, so the disk takes a new id. Coordinators and controllers do the same.

**Cost.** One more write to the page cache for each sync. In the script the shard is left with one witness that has no mark, so it waits for a person,
as it does when an earlier frame is hit.

**What is left.** The trailer has no sync of its own, which would double a write's latency. If the power fails before the kernel has written it, usually
within 30 s, a bit that flips in that very frame still looks torn. That disk then counts as an old one that went unnoticed.
`a_flipped_bit_in_a_last_frame_whose_trailer_was_lost_goes_unnoticed` is expected to fail.

**Tests.** `a_flipped_bit_in_any_frame_...` and `an_unsynced_frame_that_keeps_any_of_its_sectors_...` in `crates/storage/tests/storage/damage.rs`,
`a_flipped_bit_is_never_read_...` in `crates/coordinator/tests/log.rs`, and `regressions/loss/flipped_last_frames.py`.

Such a bit [is now put right](../log-never-rewrites.md), and that test checks it.

## The window is about a second, and not 30

We had planned a late sync of the trailer. But other witnesses already sync within a second: the volume's [stamp](../stamps.md), the neighbours' notes and the coordinators' record.
`spoilt_last_frames_are_noticed_after_seconds` shuts a real ext4 down some time after a write, and spoils two of its bits on all three replicas. Each wait ran once, at a load of over 200, which lengthens the short ones:

| The power fails after | A read gives |
|---|---|
| No wait | The older value |
| 0.1, 0.25, 0.5, 1.2, 3 or 10 s | An error, and the shard refuses writes |

The script doesn't say which witness spoke first. A late sync would add one more of the same kind, so it wasn't built. What is left is [the last moment](three-spoilt-last-frames-pass-in-silence.md).
