# Deep members, and running out of room

Until now depth had been measured on one store, with the page cache uncapped. `ebb measure deep` and `churn` run real
members in memory cgroups of 512 MiB. All runs here shared the machine and its disk with builds and other clusters, at load
averages of 10 to 1,000, with spells of several thousand. docs/storage.md has the figures of the runs that finished.

## Memory under overload

The first fill reached 455 MiB of private memory, against a budget of 320, with 216 MiB unflushed where the limit was meant to
be 140. Back-pressure only delayed each sync, by 200 ms at most. Writers with 16 MB in flight still got 80 MB/s through, more
than the crowded disk flushed. Making the delay unbounded would have had slow members failed over. So the member now also
admits fewer requests, halving its 64 MiB twelve times over the range of pressure. Unflushed data then stayed under about 120 MiB.

That was not the whole cause: private memory still peaked at 430 MiB. The rest was mimalloc keeping freed memory for a second.
Three members filled at full speed on tmpfs for 28 s, one run each:

| | Median MiB | Most MiB | CPU seconds for each GiB stored |
|---|---|---|---|
| As it was | 265 | 379 | 22 |
| No huge pages | 246 | 330 | 23 |
| Purge after 50 ms | 189 | 280 | 25 |
| Purge at once | 174 | 227 | 27 |
| Purge at once only when near the budget or under back-pressure (chosen) | 186 | 275 | 24 |

## Cold reads looked like a death

Reading 61 million keys back from cold gave up a quarter of the way through. A connection ran up to 1,024 requests without
yielding, and each could wait for the disk. With reads slowed to 20 ms, a test showed the coordinators giving up on a healthy
member. Requests now run in turns of 25 ms.

## Warming

That left a member with one cold read in flight. We had thought that the cure needed operations which can be suspended. It
doesn't: a request is rehearsed against an empty shard to learn its keys, other threads look those up and throw the results away,
and the request then runs as before. No answer depends on the warming, so the simulator needn't model it.

Random 4 KiB reads by 64 clients from three capped members, one run each, on a busy disk:

| | Reads/s | p99, ms | GB read by each member, merges and read-back included |
|---|---|---|---|
| On the event loop | 1,250 (2,810 in an earlier run) | 191 (76) | 6.8 |
| Warmed on tokio's blocking pool | 8,660 (8,420) | 24 (20) | 6.2 |
| On 16 threads of our own, and without read-ahead (chosen) | 8,950 | 21 | 5.2 |

The blocking pool grew to 199 threads for 16 jobs at a time. That member also went on warming once nearly all of its data was
cached, probably because threads short of cores looked slow. So a warming now counts as cold only if its thread slept. We expected
much from turning read-ahead off, since this disk's is 8 MiB. It saved a sixth of the bytes, and little time.

Warm reads from tables on tmpfs, old and new side by side three times: 179,000, 185,000 and 180,000/s against 171,000, 179,000
and 180,000. No warmer was running at their end.

## What the whole runs found

- `churn` went from about 40,000 to 149,000 writes/s, on a less crowded machine and with its deletions warmed. Memory then peaked
  at 349 MiB, with 50 to 110 MiB in huge pages. A member that purges at once now also does without them. Side by side, the medians
  were 242 and 208 MiB, and the peaks 314 and 228. The 30 minutes were not repeated.
- Disk use reached 2.17 times the live data while another cluster was being filled. Only memory and the number of runs bring
  back-pressure. We didn't add garbage as a third cause: after a mass deletion it would hold writes until most of the member had been
  rewritten. Making large merges urgent when garbage is high is the next thing to try.
- Write p99 at 10 GB was 80 and 709 ms in a phase that began on emptied caches. Split in two, it was 110 ms for the first 20 s and
  18 ms after. Writes wait behind cold reads on their connection, which is the likely cause; no run without reads has confirmed it.

## What a full member does

`volumeSize` used to limit only placement. Refusing at the primary, on the coordinators' word, was chosen over having each
replica say so in its acknowledgements: the coordinators already know every size and capacity, `status` then can't disagree
with what clients see, and a refusal is safe however stale. The price is a lag of up to half a second.

The error is `OOM` because stock clients know it and don't retry it, as they would `TRYAGAIN`. As in Redis, the command decides,
not the size of its value. A shard's size includes garbage, which normally may reach 70%, so deleting a fifth of the keys would
have freed nothing. Shards near the limit are therefore kept compact.

## Found on file systems that really fill

Injected errors had covered only the volume. With a host's whole folder full:

- Every role aborted as soon as it logged. The logging library reports a failed write with `eprintln!`, which panics.
- Shards kept taking the full member back, and stalled for up to 19.8 s. Such a member now counts as stalled before its disk is
  quite full. The longest stall in the next run was 0.17 s.
- The orchestrator stopped with no word of why, since its log was on the same disk, and advised moving a sound store aside.

## Found by fuzzing

Nothing on the paths that unauthenticated bytes reach. Behind valid checksums, five inputs reached assertions: a log entry that
replaces a committed one; a missing spill file wholly below the log's base, which a real store can have; and in a coordinator's log, node id 0, an entry that doesn't decode, and an illegal change of
membership. The spill file's loss is now survived, and the others are errors. For the last, a spare Raft node makes every change of membership in the log before the real one does.
