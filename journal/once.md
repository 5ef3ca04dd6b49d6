# `ONCE`: a write that its client names

## The problem

Receipts make a gateway's resends harmless, but a client's own resend is a new request. `regressions/wrong/once_through_deaths.py --plain` shows it: through 23 deaths and freezes of gateways, 16,988
increments from four default clients counted 17,108 times. [No server can tell the two apart](bugs/resend-after-a-gateway-dies.md), so the client has to name the write.

Keeping the token is the easy half. It is a hidden row in the write's entry, like [a receipt](exactly-once.md), so flushes, copies, stand-ins, splits and the count of bytes carry it with no new code. The hard half is
letting it go. At 150,000 writes a second, 30 minutes is 270 million tokens.

## Letting tokens go

Only the last of these was built. The figures of the others are worked out, for a member of 54 under that load, which leads 2,800 new tokens a second.

| Option | For | Against |
| --- | --- | --- |
| A table in the primary's memory | No reads | 5 million tokens a member, at least 200 MB, and all of it read again at each change of primary |
| A deadline in the row's header, applied by merges | No entries and no extra reads | That deadline is in wall time, which runs through an outage. Merges would need a second clock, an idle shard would need a reason to merge, and replicas would hold different rows |
| A queue of rows in each slot, oldest first | Reads only what is due | Twice the rows and the deletions. Rows are ordered by hash, so that is 2,800 random reads a second on the event loop |
| **Tokens together at the start of each slot, swept by the primary** | Sequential reads, equal replicas, and no change to the store | Each token is read about five times, which is 14,000 rows or 0.7 MB a second, and costs one deletion |

The tokens take the lowest 2^26 of a slot's 2^38 ranks. One key in 4,096 falls among them, and the sweep reads those too: 27 MB a pass on a member of 333 GB. With 2^30 ranks it would be 430 MB, more than the tokens.

## The clock

A window may not end early, through an outage or a jump of any clock. So a token is dated by its shard's *serving time*, which is one logged row for each shard.

- Counting all the time for which a member leads was the first idea, and is wrong. A primary whose followers and coordinators are frozen goes on leading, and would delete everything once they thaw.
- Leaving out the time in which an entry waits is nearly right. But an idle shard learns of an outage only at its next entry, so each outage would take a little from the window. The time since the last commit is therefore dropped too, unless the next commit follows promptly.
- A new token gets the clock's upper bound, and ages go by its lower bound, so no margin is needed.
- A clock in each slot would split with no extra rule, but costs 16,384 rows at each step. With one for each shard, the half that is split off starts from 0, and the sweep dates its tokens anew. They then last up to 2.25 windows.

A change of primary loses up to two steps of the clock. With a step of a sixteenth of the window, a token of 60 s was still there after 120 s in which the primary changed every 10 s. The step is now a thirty-second, and 5 s at most.
A shard with no tokens logs nothing.

## Smaller choices

- **A full shard must look the token up before it refuses.** `OOM` says that the write never happened, which is false for a repeat.
- **An error of a command that ran is remembered.** Otherwise a late copy could succeed after its client was told that it failed.
- **The name is 128 bits of SHA-256**, not of XXH3, because idempotency keys often come from an application's users.
- **A transaction's digest begins with `MULTI`.** At first it didn't, so a lone command passed for a repeat of a transaction of it, and `EXEC` could answer with a number.
- **Replies are kept in RESP2**, and their nulls are rewritten for a repeat in RESP3.
- **A member that hasn't been told the window forgets nothing.** A default of 30 minutes would cut a longer window short after `ebb recover` had made a new map.

## Results

The same script with tokens, through 200 deaths and freezes, with a shrink or a growth after every second round and every pod deleted after every fourth: 127,814 increments counted 127,814 times.

With a window of 15 s, 400 tokens outlasted each of three outages of 18 s, one of them in a split, and were gone 17 s after the last (`once_through_outages`).

`redis-benchmark`, 16 connections 32 deep on one slot, three members, a debug build on a busy machine, three runs of 200,000. The time is that of all three members' processors.

| | Plain | In `ONCE` | Bytes kept for each |
| --- | --- | --- | --- |
| `INCR` | 12, 12, 14 µs | 23, 31, 34 µs | 43 to 48 |
| `SET` of 256 B | 16, 19, 19 µs | 33, 36, 39 µs | 42 to 44 |
| `SET` of 100 kB, one run | 2.2 ms | 1.5 ms, so no more | |

The plain runs overwrite one key and so hardly flush, while each token is a new row: this is the worst case. With the window then lowered to 10 s, the 1.2 million tokens of that one slot, 61 MB, were gone after 70 s, for 21 s of processor time. That is 17 µs a token.
