# Hashes of rows in memory

## The problem

Every file and message has a checksum, but a row had none between them. It could rest in a memtable for minutes and in the block cache for days. A bit that flipped there was served, and then flushed and copied under
sound checksums. Only a [comparison](comparing-replicas.md) showed it, and only [while a right replica was left](bugs/drain-copies-the-odd-replica.md).

## Options

| Option | Verdict |
| --- | --- |
| Refuse to copy a lone survivor | Rejected on paper: every shard that loses two replicas would stay at one copy |
| Keep the log of the others' absence, and compare when they return | Rejected on paper: they may never return, and clients read the wrong row meanwhile |
| Flush from the log on disk, and not from memory | Rejected on paper: it doubles a flush's work, and leaves reads unchecked |
| Read each new table back and sum its rows | Not built. It would also cover the one block that the writer is encoding, for about a third more work in each merge, by a guess |
| **Hash a row while its checksum still vouches for it, and check at each use** | Kept. It needs no format and no other replica |

A mismatch is a panic. The process ends, and the next one reads the log. Dropping a cached block would be enough for that block, but memory that has failed once should be heard of, and one rule is simpler.

## Where a row rests

| Place | Check |
| --- | --- |
| An entry in the backlog | A hash of its bytes, before it is applied, sent, spilled, split or logged again |
| A batch that waits for the disk | Hashed within a turn of the event loop, and checked just before the frame's checksum. A full disk can hold one for hours |
| A memtable | A hash for each row, at each read, flush, copy, backup and comparison. A lookup also checks a row whose tag fits and whose key doesn't, or a changed key would bring back an older value |
| The same, in a scan or a split | These choose rows by rank, so they check a sum that has every rank |
| A merge | A block's rows are hashed as it is read. Each is checked as it is given or dropped, and those must sum to the inputs. A dropped one matters: a deletion whose key has changed hides nothing |
| The block cache | A block of rows is hashed whole at each hit. An index is checked in a scan, and when a lookup finds nothing behind it |
| A Bloom filter in that cache | [A sum for each 128 bytes](bugs/flipped-filter-hides-a-key.md). A no checks the header's piece, the piece with the clear bit, and the index that chose the filter |
| A primary's overlay of keys, tokens and inherited receipts | A hash for each row. An epoch that takes no writes can hold them for hours |
| Fragments | A hash for each entry |
| Rows of a copy that wait for its pace | Hashed on arrival |
| The log's open block, and the kernel's cache | They still have their checksums |

`lsm-tree` keeps unpacked blocks under the checksum of their packed bytes, and its reads trust them. So lookups and scans now walk the index in `table/blocks.rs`, which replaces three paths with one.

## What isn't covered

- **What is in flight for one request:** its bytes before the entry is made, a reader thread's result, a page for a mend or a backup, and a reply. The same bytes then lie in a gateway's buffers and in the client.
- **Whatever isn't a row:** hash tables, pointers, manifests, a shard's clock, a primary's lists of sessions, and decisions. A flush does notice the two rows that a lost place in a memtable leaves.

So the fault model asks for ECC memory. The hashes cover most of a member's bytes, and make no proof.

## Cost

A row takes 8 bytes more, and so does an entry. These are nanoseconds of processor time for a row, from `storage_bench rows` on a folder in memory. Each is the median of seven runs, with the range, and old and new took turns.
The machine had 32 cores and a load of over 100, so caches were cold and the ranges are wide. It had no counter of instructions, and Valgrind crashed in `rustix`'s clock. The store was at `opt-level = 3`, in the dev profile.

| Step | 100 B, before | After | 8 KiB, before | After |
| --- | --- | --- | --- | --- |
| Write | 1786 (1602–2045) | 2004 (1301–2357) | 30732 (26181–33324) | 38114 (33965–45025) |
| Read from a memtable | 295 (265–325) | 270 (236–436) | 529 (480–644) | 2015 (1157–2590) |
| Flush | 1307 (895–1692) | 1431 (791–2314) | 24671 (19937–28720) | 26109 (17774–30147) |
| Read from the kernel's cache | 4324 (3012–4681) | 5378 (3840–6086) | 13488 (11765–17823) | 14578 (10025–16315) |
| Read from the block cache | 4034 (2707–4421) | 5120 (4388–5682) | 2659 (2450–2978) | 5072 (3561–5954) |
| Scan | 540 (399–652) | 749 (625–876) | 1887 (1242–2128) | 7359 (5083–7862) |
| Merge, for each row read | 857 (658–1127) | 898 (723–1089) | 22255 (14464–27448) | 24004 (19862–25328) |

With small values, writes, flushes and merges cost 5 to 12% more, which is within the noise. A lookup in a table costs about 1 µs more, for the hash of its 4 KiB block, and a scan a third more.
An earlier round gave 1.1 to 1.4 µs and three fifths. Hashing a block in pieces, and checking only those that hold the row, would take most of that away. It wasn't built.

A large value is now hashed whole by each read, at about 5 GB/s here. That includes `STRLEN` and `GETRANGE`, which admission already charged the whole value.

## Mistakes

- The first hash took the rank as XXH3's seed. For a key of up to 3 bytes the seed is mixed in linearly, and a unit test's two rows collided. No single flip could, but the parts are now hashed apart.
- `lsm-tree`'s `seek` in a block of rows says whether it found the very key, and the one in an index says whether any follows. Taking them for the same lost the first block of most scans, and 22 tests said so.

## Tests

`crates/storage/tests/storage/bad_memory.rs` flips a bit before each kind of use, in a process of its own. Ten scripts had made an odd replica by writing to a member's memory, which now ends that member.
They change its log under fresh checksums instead (`regressions/support/odd.py`), as a bug might. `bad_memory_changes_one_replica` does both.

The tests were later run with the checks switched off, by a local change that skipped a check by its line. With all off, each of the 13 in `bad_memory.rs` failed
with "it went unnoticed", so none needed mending. Each also failed with just one place's check off:

| Check that was off | Tests of `bad_memory.rs` that failed | Unit tests that failed |
| --- | --- | --- |
| A row that a memtable's lookup gives, or passes over | 1 each | |
| A row in a merge, which scans, flushes, copies, backups and comparisons also use | 5 | 2 |
| An entry in the backlog | 3 | |
| A batch that waits for the disk | 1 | |
| The block cache | 2 | |
| A memtable's sum, or its order in a flush | None | 1 each |
| A place that leads to another row, or a row that expires | None | 1 each, which this trial added |
| The sum of a merge | None | None of the merge's |
| A row read from a spill file, a row in a mend, or a copy's row that waits for its pace | None | Not run |

So no test is known to need the checks in the last two lines. The primary's overlay wasn't part of this trial.

## A quicker hash

`xxhash-rust` picks its instructions when it is compiled, and so uses SSE2. `twox-hash` gives the same values, and picks AVX2 when it runs. Rows, entries and cached blocks now use it. These are nanoseconds for bytes in the processor's cache, the best of 30 rounds:

| Bytes | 100 | 330 | 4,096 | 8,192 |
| --- | --- | --- | --- | --- |
| `xxhash-rust` | 10 | 34 | 268 | 540 |
| **`twox-hash`** | 11 | 27 | 138 | 263 |
| CRC-64 by `crc-fast` | 71 | 95 | 200 | 304 |

That halves the check of a block or a large value, and does little for small rows. The table of steps above wasn't measured again. Before the change, hashing long inputs took 1.9% of all processor time under pipelined reads of 256 B, and 2.7% under pipelined writes, the log's checksums included.
