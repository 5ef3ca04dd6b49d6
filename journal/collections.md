# Hashes, sets, sorted sets and lists

## The problem

Of 21 real workloads, 6 ran on 0.5.0. After scripts, the next three need hashes with `RENAME`, lists, and sets with sorted
sets. They all keep small collections: sessions, windows of a rate limiter, and short queues.

Ebb's rows are ordered by a hash, and its memtables aren't ordered at all. Every part of it, from expiry to backups, took a
key to be one row.

## One value, or a row for each element

Only the first was built.

| Option | For | Against |
|---|---|---|
| **One packed value, with a type in its header** | Deletion, expiry, `WATCH`, `ONCE`, splits, copies and backups need nothing new | A change logs the whole value |
| A row for each element | A change is small | `HGETALL` and every range need ordered memtables and an ordered overlay. `DEL` and expiry must find all the rows |
| Log the change, and let each replica apply it | Small entries | A replica would read its disk to apply an entry, and a stand-in has no value to read |
| A tree of pages, each a row | Both small changes and ranges | All of the first, and then pages to free on every deletion and expiry |

The first byte of a value is its layout, so a large collection can become the root of such a tree later.

A word's length takes two bytes, where a varint would take one. With one, a list of a million empty words would fit in
1 MiB, and its export would be a command with more than the 650,000 arguments that an import may send.

## Keeping the types apart

Reading the code had found five places that were right only while every value was a string. `EXPIRE`, for one, rebuilt its
value from the bytes, and so would have turned a hash into a string. A check at each would have left the next command to
make the same mistake.

So `Draft` no longer gives a command a stored value. It gives a `Text`, an unpacked collection, or a `Sealed` value that can
only be put under another key, and it changes a deadline itself. The compiler then found every use. The hashes of rows
share `Header::seed`, which names each field of the header, so a new field can't be left out of them unnoticed.

Looking for more of that kind found these:

| Place | What would have happened |
|---|---|
| The hash that guards rows in memory | A flipped type would have been written under a sound checksum |
| A page of `SCAN`, which kept only deadlines, and rebuilt rows from them as strings | `TYPE` would have been wrong for every key in a table |
| `ONCE`, which kept RESP2 and made RESP3 by changing nulls | A repeat of `HGETALL` would have been an array. Such replies are now kept in both versions |
| A restore into an installation that isn't finalized | It would have logged types that 0.5.0 refuses. It now waits |
| `MGET`, `SET NX` and `SET KEEPTTL` | They must accept any type, unlike the other commands on strings |

## Unpacking once

The simplest command splices the packed bytes. But redis-py's pipelines are transactions by default, and 10,000 `HSET`s in one
would then search 50 million fields. So a request unpacks a collection once, into slices of one arena, and packs it at its end.

- A hash, a set and a sorted set are a vector in the order of insertion, which is Valkey's order for small hashes. The first
  12 searches are linear, and only then is an index built, which costs about as much as they did.
- A sorted set is sorted only when its order is asked for.
- The 1 MiB is checked in the one place that packs. The first design checked each command, and needed a copy to undo one. Failing
  the whole request is simpler, loses no element in `LMOVE`, and lets `LPUSH` and `LTRIM` work on a full list.

A transaction of 30,000 writes to one key is a test, and logs the value once.

## Random commands

A full shard first *previews* a long reply, and runs the request only if the second run gives the same. `SPOP` would never have
passed.

| Source of the choice | Verdict |
|---|---|
| The value's bytes | `SRANDMEMBER` would always give the same member |
| A seed from the gateway | A gateway knows a client's resend by a digest of the request, which the seed would change |
| **The gateway's session and the request's number** | Every copy has them already, and the simulator stays repeatable |

## Deadlines of fields

These were first refused, because a field's deadline must go by the shard's clock, and backups, restores and exports translate
only the header's. Storing Unix times would have let a jump of the clocks end fields early.

They are now stored as distances from the header's deadline, so whatever moves that moves them. The header has the time by
which the key or all its fields are gone, so the store frees such a hash without knowing why. If that is never, it has 2^62 ms.
A field is judged by the same call as a key, which logs the time before it says that anything has gone.

That left one gap, which we found by reading. A backup drops a key that its shard had found expired, but couldn't see a field. Where a restore makes deadlines
later, after a jump of the clocks, an expired field was there again for that much longer. So a hash with such deadlines is now unpacked as it leaves its shard's clock,
in restores and in both kinds of export (`a_field_that_had_expired_stays_gone_though_deadlines_come_out_later`).

## Beside Valkey

`comparison/collections.rs` sends the same generated commands to both. A million gave the same replies, before and after
fields had deadlines. It found no wrong reply of Ebb's, and these of Valkey 9.1, which the test now avoids:

- `LSET` takes the index 2^63 − 1 on a small list.
- A large sorted set counts a negative `LIMIT` offset from its end, and a small one gives nothing.
- `HGETDEL` takes any word for `FIELDS`.
- Its Grisu2 writes 2.5e22 as 24999999999999998000000. The test compares such scores as numbers.

The fuzz target `collection` gives any bytes and any commands to a key, and exports and imports what they leave. It ran 3.3
million inputs, and found nothing.

`regressions/measures/valkey_suite.py` runs Valkey's own tests, and has a reason for each that fails.

| File | Pass | The others need |
|---|---|---|
| `hash` | 82 of 84 | `DUMP` |
| `hashexpire` | 174 of 207 | `CONFIG SET`, mostly for notifications; `OBJECT`, `MEMORY`, and counters of `INFO` |
| `set` | 114 of 114 | |
| `zset` | 267 of 316 | Blocking commands |
| `list`, `list-2`, `list-3` | 161 of 272 | Blocking commands, `DUMP`, and one list of over 1 MiB |

## What it costs

`regressions/measures/collection_costs.py` ran twice for 2 s on each load, with three members on one ext4 disk. The machine's 32
cores had a load average of 120 to 135, so the rates are low, and only the ratios mean much. Processor time is that of all a
server's processes.

| 200 clients, 10,000 keys | Ebb, a second | µs each | Valkey with `WAITAOF 1 2`, a second | µs each |
|---|---|---|---|---|
| `SET` | 10,614 and 11,851 | 129 | 6,524 and 7,560 | 61 |
| `HSET`, 20 fields | 10,583 and 12,153 | 146 | 6,775 and 6,926 | 62 |
| `GET` | 24,642 and 26,262 | 56 | 29,973 and 30,274 | 15 |
| `HGETALL`, 20 fields | 19,085 and 21,230 | 68 | 24,221 and 26,748 | 21 |

So that `HSET` costs 1.13 times a `SET`, where the target was 1.5. One client alone got 331 and 362 a second, and 320 and 360 `SET`s.
Valkey gave a lone client one write a second, since each `WAITAOF` took that long, so that is no comparison.

| 32 clients, one key | Ebb `HSET`, a second | µs each | Valkey | Ebb `HGET`, a second | µs each | Valkey |
|---|---|---|---|---|---|---|
| 1 KiB | 2,842 and 2,896 | 285 | 2,305 and 2,795 | 14,598 and 15,969 | 58 | 49,540 and 54,572 |
| 16 KiB | 1,756 and 2,247 | 535 | 1,847 and 2,201 | 14,293 and 14,856 | 63 | 42,762 and 44,539 |
| 128 KiB | 928 and 1,014 | 1,767 | 2,674 and 2,836 | 9,275 and 12,490 | 85 | 45,016 and 49,774 |
| 1 MiB | 55 and 73 | 28,623 | 2,293 and 2,568 | 2,891 and 3,095 | 301 | 44,592 and 46,768 |

`ZADD` and `RPOPLPUSH` cost about as much as `HSET` at each size.

**The worst gap is a write at 1 MiB, at about 40 times, and it is still open.** The guess was unpacking and packing. A profile gave
59% to the logs' threads, 19% to flushes, merges and removals of files, and 21% to the event loops, of which the collection's own code is a
small part. So only logging less can close it. Pages would. So would one entry for all of a batch's writes to a hot key, though
only for concurrent clients.

Strings pay a little for the new checks. Parsing, running and encoding took this long in one process, at best:

| ns | `SET` | `GET` | `SET EX` | `INCR` | `DEL` | `HSET`, 20 fields |
|---|---|---|---|---|---|---|
| Before | 315 | 209 | 391 | 320 | 212 | |
| After, with scripts too | 336 | 223 | 410 | 404 | 264 | 1,094 |

That is under a thousandth of what a request costs in all.

## No stalls

Work on elements is counted toward the request's 1 GiB of reads, at 16 bytes for each element passed over. Two dozen of the
worst requests that we could think of were run in one process, beside an `MSET` of 320,000 keys, which was already allowed.

| Request | Processor time with parsing, ms |
|---|---|
| That `MSET` | 281 |
| `SUNION` of one set of 140,000, named 1,000 times | 377. It took 910 ms while a lookup counted as 256 bytes, and not 512 |
| A reply of a million elements | 375 to 440 |
| A transaction of 150,000 `HINCRBYFLOAT`s | 445. The guess was the sums, but stopping after a quarter as many gained nothing |
| The others | 11 to 209 |

Pipelines of ten such requests on real processes, at a load average of 190, held another client up for 0.7 to 1.5 s, and caused no
failover. A member paces requests by the bytes that they read, which for these are few. So they now report their work and their
replies as well.
