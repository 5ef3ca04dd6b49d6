# The log never rewrites what it has acknowledged

## The problem

Each sync wrote the log's last 4 KiB block again, with the acknowledged frames that it already had. That is safe only on a disk that leaves each sector old or new
when the power fails. With that block zeroed on three replicas, 32 of 200 writes were gone and `status` said safe. Raft logs did the same, and so did a start,
which wrote its last frame again in place.

`three_disks.rs` was written first, with a device that leaves any block in flight old, new, empty or scrambled. On the old log, 304 of its first 600 seeds failed:

| Seeds | What went wrong | Fault |
| --- | --- | --- |
| 162 | A store kept its disk id and lacked acknowledged entries | A power cut alone |
| 24 | A store took a new id | A power cut alone |
| 97 | A store kept its id and lacked acknowledged entries | A power cut and flipped bits |
| 21 | A recovery left out sound entries, or lost flushed keys | Damage, which [manifest-files.md](manifest-files.md) deals with |

## Four layouts

`experiments/storage/log_tail.py`: 16 logs on one ext4 disk of a virtual machine that was busy with builds, 400 syncs each, over zeros. Times are the median and range
of five alternating rounds, in microseconds for a sync. The other figures are exact counts for a sync.

| Mean frame | | In place, as before | Each frame padded | Two fixed slots | **Two neighbouring places** |
| --- | --- | --- | --- | --- | --- |
| 400 B | Time | 684 (648-721) | 711 (689-783) | 707 (676-727) | 672 (621-727) |
| | Runs of blocks; bytes written; bytes of file | 1; 4,488; 403 | 1; 4,096; 4,096 | 1.1; 4,488; 413 | 1; 4,096; 495 |
| 1,500 B | Time | 696 (655-727) | 713 (649-756) | 789 (684-808) | 704 (676-740) |
| | | 1; 5,586; 1,501 | 1; 4,096; 4,096 | 1.4; 5,587; 1,511 | 1; 4,096; 3,212 |
| 5,000 B | Time | 730 (666-788) | 754 (568-800) | 914 (644-943) | 712 (672-819) |
| | | 1; 9,101; 5,016 | 1; 6,884; 6,884 | 1.9; 9,102; 5,027 | 1; 6,884; 6,884 |
| 50,000 B | Time | 976 (924-1,121) | 928 (888-1,052) | 1,161 (1,001-1,246) | 974 (899-1,172) |
| | | 1; 53,778; 49,692 | 1; 51,743; 51,743 | 2; 53,778; 49,702 | 1; 51,743; 51,743 |

- **Two fixed slots** at the file's start were the plan. They keep the file dense, but a frame that fills a block needs two requests. That made a sync a fifth to a
  quarter slower, at the sizes of a busy member.
- **Padding** is the simplest. A lone client's log would be ten times as long, and a Raft log would use up its 256 KiB of zeros in 64 syncs, which is all that keeps it going on a full disk.
- **Two neighbouring places** were chosen. A frame begins a fresh block, unless it and one more like it fit in the open block. Then that block goes to the next place, and back
  with the next frame. A sync is always one run, and writes half a block less than before on average, since it never carries the end of a larger frame.

The price is file space: 37% more at 5,000 B, and about twice as much at 1,500 B. The mirror stays dense. Padding brings flushes forward only where the files would outgrow the
window, which counts memory and so is usually well ahead of them.

## What came with it

- **Numbers order frames**, where offsets did. A start never writes over one. If the last has no trailer, its block is copied to a fresh one. Frames from a mirror
  aren't put back in place: their entries are logged again.
- **A flipped bit in a last frame** looked like a tear if the trailer hadn't reached the disk. Trying every flip against XXH3 is quadratic in the frame's size. So each frame also has a
  CRC-32, which locates the bit in one pass, and XXH3 confirms it.
- **A start reads no mirror** unless the segment shows damage or the mirror is longer than its frames. That saves up to half of what it reads. It no longer notices rot in a mirror
  whose segment is sound, which any power cut can leave. So the scrub reads mirrors and manifest files, and retires a segment if either is bad. A proof reads the manifest files. It reads a mirror only
  where a start would, since that has the kernel write it out. That case shows a segment whose last frames and trailer are all gone, for which a replica used to vouch.
- **A start on a full disk** used to fit its first frame in the rest of the last block. It may now need a block, so that frame waits for room like any other. But a last frame with no trailer
  can no longer be written in place, and at first a start with no room for its copy failed (`upgrade_and_reboot_on_a_full_disk`). The copy now waits too. Every acknowledgement is behind it, and
  only the removal of replaced tables wasn't, so those stay until the next start.
- **One bad sector** failed up to 256 blocks, because the kernel caches a file in large pieces. After the first error, the file's pages are dropped and reading ahead is
  turned off. A bad block casts doubt on the log's end only where a next frame could be. The file is never reused.

## Wrong guesses

- Counting all of the files' growth toward the next flush made a loop. A flush logs uncommitted entries again, and one large entry then brought on the next flush. Only padding counts now.
- Doubt was first cast only by the blocks at which a next frame could begin. A test that made each block unreadable in turn showed that a long frame's later blocks count too.
- A flipped last frame was looked for only after sound copies of the frame before. In 8 of 6,000 seeds, that frame had a flip too and was sound only in the open block's other place.
- A frame was written before the block for its trailer. On a full disk that left a whole frame with no trailer, which the next start had to copy, and couldn't. In `restart_while_the_log_waits_for_room`
  no member of three started, where all of `735e710f`'s do. The trailer's block now comes first, for one more write to the cache each time that a file gets zeros ahead.

## What no log can tell apart

The power fails before the trailer or the mirror reaches the disk. In one history the last sync was under way, and its block is left scrambled. In the other it had finished, and the
block was scrambled later. The disks are the same, byte for byte. So that damage counts as an old disk in the fault model, and the other replicas expose it.

### An attempt to beat that

For one log the argument is too strong. We had said that a second sync before each answer would only move the question to that sync's block. It wouldn't: a bad trailer leaves the frame, and a bad frame leaves
the trailer. Writing each frame twice in one sync would do too. Either way it would take two bad blocks, at twice the wait or twice the bytes. So one block is a trade-off, and only damage to all that was written is beyond any log.

For a shard it holds. `last_block_rots_before_its_trailer` takes away the trailers, mirrors and marks, puts the stamps back, and zeroes the block of an acknowledged write:

| Replicas hit | Power fails after | Outcome |
| --- | --- | --- |
| Two, and the sound one returns last | No wait | The two wait for it, and the write reads back |
| All three | 3 s | The coordinators' record exposes them, and the shard waits |

So a silent loss needs every copy damaged or lost, within about a second of the write. Two earlier versions of the script never got that far. The block also held earlier frames, whose loss the manifest file exposed. They also left
the stamps alone, which are synced each second and so shorten a member's window from the kernel's 30 s.
