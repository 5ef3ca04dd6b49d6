# A request's budget

## The problem

A member does nothing else while it runs a request, and a gateway resends a request until some primary answers. So one slow
request stalls every member in turn. Only Lua watched the time. Collections relied on 14 counts of work that were placed by
hand, and independent tests found two missing. Each rerun also began with a new budget.

Timing the largest plain requests showed that the counts were not the only gap. A `DEL` or an `MGET` of 600,000 keys is within
every limit, and stalled the members for 16 and 22 s.

## The time

| Option | Verdict |
|---|---|
| Mend the two counts | Done too, but the next missing one would stall the cluster again |
| Elapsed time | A crowded machine would refuse short requests |
| The thread's processor time, read at each request's start | A system call for every `SET` |
| **The same, read only once the coarse clock has ticked during the request** | Most requests make no system call, and a plain `GET` or `SET` reads no clock at all |

The time is checked before each command of a transaction, at each read, and wherever work is counted. What comes before the
first tick isn't measured, so it counts as one tick of 4 ms. A run of 1 ms meets a tick one time in four, so many short runs
add up rightly.

A run has 300 ms, which leaves another client under half a second. All runs together have 1 s. One number for both was the
first plan. But a cold transaction runs, is rehearsed and runs again, so it could have used only a third of what a warm one may.
A rehearsal follows its run with no break, so it gets what that has left.

The member keeps a request's spending while its gateway resends it. A wait for room resets it, since the member has caused that
rerun. The simulator's requests are untimed, so that a seed has one outcome.

## Cold keys

A limit over all runs would have refused an ordinary script that reads 1,000 cold keys: that took 1,000 runs, and half a million
commands. So a run with a script now goes on past a cold key as if it were absent, and is then dropped. Only `Draft::run` can
end a run, and it looks for a guess before anything else, so no error, limit or write of such a run gets out.

What a run asks for waits in memory, so it may guess four keys, and one more for each that it has found. A thousand keys then
take nine runs. A script that fails on an absent key, or follows a chain, still takes a run for each, and may meet the limit.
A plain request guesses too, [from its second run](bugs/length-before-a-read-takes-a-run-for-each-key.md).

## What it costs

These are single runs of a debug build, at a load average of about 100 on 32 cores, on one shard.

| Request | Before: its outcome, and another client's wait | Now |
|---|---|---|
| `MGET` of 600,000 keys, half of them present | `UNCERTAIN` after 30 s; 22 s | The limit's error; 0.48 s |
| `EXISTS` of the same | Its reply after 9 s; 8.9 s | The error; 0.43 s |
| `DEL` of the same | `UNCERTAIN` after 30 s; 16 s | The error; 0.48 s |
| A transaction of 120,000 `INCR`s | Its reply; 1.4 s | The error; 0.46 s |
| A transaction of 80,000 `HSET`s on new keys | Its reply; 0.73 s | The error; 0.64 s |
| A transaction of 100,000 `SET`s | Its reply; 0.35 s | Its reply; 0.37 s |
| `MSET` of 300,000 keys | Its reply; 0.93 s | Its reply; 1.2 s |
| `SUNION` of 18 sets of 100,000 | Its reply; 0.55 s | Its reply; 0.21 s, which is noise |

So some requests of around 100,000 keys that used to pass are now refused, and where that begins depends on the machine.

Ordinary requests cost the same, within the noise. These are the three members' microseconds of processor time for each
request of a pipeline, in three runs of each debug build side by side.

| Request | Before | Now |
|---|---|---|
| `GET` | 2.8 to 4.5 | 3.9 to 4.9 |
| `SET` | 12.1 to 13.2 | 11.3 to 13.4 |
| `SET` of 100 KB | 1,440 to 1,630 | 1,470 to 1,650 |
| `INCR` | 11.7 to 14.8 | 12.8 to 14.2 |
| `HSET` | 18.6 to 19.8 | 16.0 to 20.2 |
| A script with one `GET` | 34 to 41 | 29 to 37 |

`GET` was higher in each pair, though it has no draft and reads no clock. Only its request has grown, by the spending.

## What is left

Keys in tables [used up a run's time](bugs/keys-in-tables-use-up-a-requests-time.md) at about 30,000, until other threads looked them up.

The budget covers a request's run, and not decoding it or logging its writes. That is why the largest `MSET` holds a member as
long as before.

A run ends only at its next check. A union of four sets of 100,000 took 0.47 s of processor time, and four comparisons of 16 MB
of zeros between two of Lua's hooks took 0.54 s, both in that build and on that machine.

What a request reads from the disk has [a quota of its own](bugs/cold-values-of-one-request-pass-memory.md).
