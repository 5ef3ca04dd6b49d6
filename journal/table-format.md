# Tables: parity, compression and a header for each row

## The problem

Replicas' tables differ, so no peer can supply a bad block. A hole was mended row by row from whole replicas, and where none
could give those rows, `ebb recover` deleted them. One flipped bit in a last copy was enough, and so was one beside two damaged
logs (`hole_beside_damaged_logs`). Two other needs touch the same bytes: records aren't random, so a drain moved about twice what
it had to, and expiry needs a deadline for each row. The format was to change once.

## Where parity goes

| Option | For | Against |
|---|---|---|
| A table format of our own, with a checksum in each page | A read could repair inline, and any codec would do | A second index, filter and cache beside the one that old tables need for ever |
| A parity file beside each table | `lsm-tree` never sees it | Copies, parts, links and removals would all handle pairs of files |
| **Parity after the library's bytes, and its trailer repeated at the end** | One file and one reader for every release. Copies carry the parity unchanged | A read that meets damage fails until the repair, which starts 250 ms later. One more sync for each table |

Only the last was built. A request that falls in a hole already waits 3 s before it gets an error.

Each page has an 8-byte checksum, so a repair finds the bad page without the index, which may be what is bad. The checksums need no
protection of their own: they share no sector with the body, and a sound body gives them back, confirmed by the manifest's checksum.
Four bytes were the first idea. But a repair tries 255 candidates for a page, so a wrecked table would now and then have passed a wrong one.

XOR repairs one page of a stripe, and most fresh tables have only a few stripes. Reed-Solomon would double their parity. Instead the
repair tries each set of a page's eight sectors, so two bad sectors collide only if they also have the same place in their pages:
1 in 32 for a table of 1 MiB, and 1 in 8,192 for a full one. That costs no bytes.

A repair is written in place. It then works on a full disk, and has a drive replace the sector. If that fails or doesn't last, the
table is copied, repaired there, checked whole and renamed.

## Compression

`experiments/storage/compression.py`, on a busy machine and through Python, so the times only rank the codecs:

| Blocks of 4 KiB | Payments: size | µs to write, to read | Random: size | µs to write, to read |
|---|---|---|---|---|
| LZ4 | 0.46 | 15.5, 1.3 | 1.005 | 2.7, 1.1 |
| Zstandard -1 | 0.40 | 29.8, 5.9 | 1.002 | 4.2, 0.8 |
| Zstandard 1 | 0.34 | 17.3, 6.9 | 1.002 | 9.5, 0.5 |

With blocks of 8 and 16 KiB, LZ4 gave 0.43 and 0.41, which doesn't pay for reading two or four times as much for each key.
Zstandard is a quarter smaller, but five times as slow to read, on the event loop, and the library doesn't offer it. LZ4 it is.

Real tables of 16,000 rows (`records_take_about_half_their_bytes_and_random_values_little_more_than_theirs`):

| Bytes | Keys and values | Parity alone | Parity and LZ4 | Over the old format |
|---|---|---|---|---|
| Payments | 4,083,342 | 4,473,294 | 2,195,638 | 0.50 |
| Random, 256 B | 4,288,000 | 4,686,694 | 4,641,550 | 1.008 |

The old size is worked out from the second column, less its 1.75% of parity. LZ4 was expected to cost 0.4% on random values, and saves
1%, in the keys. A table also takes up to 8 KiB for rounding, which passes 3% below about 256 KiB.

Many tests filled disks with repeated bytes, and then had nothing to drain or to find. They now write noise.

## The header

An entry's `Option` of a value had tags 0 and 1, and tag 2 now means that a header comes first. In a table the sequence number, which was
always 0, says the same. So a key with no deadline takes no byte more on disk or in the log, and 8 more in a memtable. Putting the deadline
itself in the sequence number would have spared a copy, but left no room for both a type and Redis's 63 bits. A shard's clock can be a hidden row,
as receipts are.

## What stayed

Parity was expected to replace the walk that finds rows without an index, and the rebuild from them. It can't: a file that is cut short loses its
parity with its index, and an old table may be damaged before it is rewritten. Deleting them would have lost keys that survive today.

Old tables are rewritten one by one, and not by merging each shard. That needs room for one table only, and covers stand-ins' spill files.
The version is in the table's footer, and not in the manifest, so each process reads the end of every table that it hasn't opened, once, at its first tick.
