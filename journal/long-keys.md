# Long keys stay out of the index

## The problem

In `long_keys_slow_every_read`, one key in ten has 16,000 bytes. A read of a *short* key then cost a member 10,567 µs and 8 MiB of file, against 19 µs before.

A block ends with the row that fills it, which is always a long one, and the index repeats that row's whole key. So the index was as large as the rows. Its parts were sized by the
table's first key, which is mostly short, so each held one key, and the top level repeated them all once more. That took 6 MiB a table, which no cache kept.

## Options

| Option | Verdict |
|---|---|
| Shorten the index's keys to a separator | The usual cure. `lsm-tree` takes the key from the block's last row, and has no public way to give it another |
| End the block with a made-up short row | Rejected on paper: every reader, and 0.5.0, would have to know that it isn't one |
| Only make the index's parts larger | Rejected on paper: each read would load 256 KiB, and the tables would stay twice their size |
| **Don't end a block at a key that is over an eighth of it** | The next short row ends it. If all keys are long, the index is an eighth of the rows |
| **And end a block of short rows before a key of 4 KiB** | Eight short rows in nine are then read without the long one |

The parts now follow the mean length of the keys that are in the index. Tables whose keys are under 512 bytes have the same blocks as before.

| Debug builds, at a load of 120 | µs for a read | KiB read | A member's memory, MiB |
|---|---|---|---|
| Before the long keys are written | 17 to 20 | 0 | |
| The old tables | 10,567 | 8,257 | 212 |
| Stretched blocks | 67 | 13 | 159 |
| And short rows apart; three runs | 40, 37, 50 | 2, 2, 5 | 123 to 125 |
| The same bytes in values | 52 | 8 | 152 |

## What it would have broken

The estimate of garbage samples a table's bytes through its index, and took each block's last row for the whole block. In a stretched block that is the short neighbour. So deleted long keys would have
freed nothing, and rewriting the short ones would have had the whole tree merged.

The sample now reads those blocks. It must know them without reading any other, or a cold member would pay 128 reads for each table. The index repeats the last row's sequence number, so that row gets the number 2.
0.5.0 takes any number but 0 to mean that the value has a header, and this row has one, so the change waits for no finalize.

Tables that exist keep their index until they are merged.
