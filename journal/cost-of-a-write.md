# The cost of a write

## The problem

The nap of [main-job-latency.md](main-job-latency.md) was sized by how long a sync took. With a quick disk and slow links there was no nap,
and a member synced and sent for nearly every write, though its clients waited milliseconds anyway. Each write was also encoded several times.

The runs that compared the versions below were not kept, so this entry gives the reasoning and only the figures that survive.

## When to nap

| Rule | Verdict |
| --- | --- |
| By the sync's time: half of what is over 2 ms, up to 1.2 ms | The rule until 6920193. It misses every wait that isn't the member's own disk |
| Also by clients' mean wait in the last 100 ms | Built next. It slowed clients that send one request at a time, whose rate falls with every delay |
| **The same, from a wait of 4 ms, and no longer than it takes to gather six requests** | Chosen (d78669b). A turn with more requests saves little more |

A turn of the loop is a third of the wait beyond 4 ms, and at most 2 ms. Clients' waits don't count while requests are 2 ms or more apart,
since there is then nothing to batch.

Two things came with it:

- **Syncs are at least a turn and a half apart**, however quick the disk, because a sync costs more than a turn.
- **Turns are stretched or shortened so that one ends 0.5 ms before the next sync.** What peers sent during the nap then makes that sync,
  which wins back most of what a longer turn costs.

## Work done twice

| Before | Now |
| --- | --- |
| An entry was a list of effects. Each replica encoded it for its log, and the primary decoded and encoded it again for each follower | The primary encodes it once. It is sent, logged and kept in those bytes, and keys and values are slices of them (b128c7e) |
| Each answer's time went into a histogram, and into separate sums for the coordinators | The count and the sum come from the histogram. Only the sum of squares is kept apart (76c55dd) |

The encoding is the one that logs already had, so stored data is unchanged. A follower checks an entry's form as it arrives.

## Where it stood

With all of this, 512 clients of one request each, on 15 members, reached 301,000 writes/s with their homes on tmpfs. On a disk that other
work was loading they reached 117,000. [performance.md](../docs/performance.md) has the current figures.
