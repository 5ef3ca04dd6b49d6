# A floor of free space

**The problem.** Plain use stopped a cluster for good. Pops on a full cluster, 96 clients that set values of 8 MB, and one pipeline of 80 `EXPIRE`s and `PERSIST`s
each took every disk to 0 bytes free. A flush then had no room, a compaction had none, and the log was stuck behind a large batch, with the manifests that would have freed space.
The only guard was the coordinators' word that a shard is full. It came 250 ms or more late, and only writes of a growing class heeded it.

**The rule.** A store takes a value only if logging, mirroring and flushing it would leave a reserve, and room to compact its shard. [The storage page](../docs/internals/storage.md#the-floor)
has the figures. The brake is at the log's entrance. Whatever has been logged must be flushed, so any later brake only moves the deadlock.

## Options

The first five were rejected by reasoning, and not built.

| Option | Verdict |
|---|---|
| Pace only the commands that pop | It leaves `EXPIRE`, `COPY` and large `SET`s |
| Slow the syncs as space falls, as for garbage | The longest delay still lets two primaries add 80 MB/s, and deletions and manifests wait too |
| Have the log's thread wait for room | That is the deadlock of 0.6.0 |
| A new `Room` order for a short follower | A new format, and as late as the old order |
| One floor, for the largest shard | Where other files have taken that room, it would slow every small write for good |
| **A floor for each shard, asked by primaries, followers and candidates** | Chosen |

There are two floors. The upper lies just above the point where the coordinators refuse new data, so logs and garbage slow writes down before they cause `OOM`.
The lower is for full shards. A store passes either when nothing is left to free, since waiting would then never end. That is also how a disk gets full at all.

A follower turns entries away as if they had been lost. It answers no `Gap`, which would have them sent again at once, and it still confirms reads. A deletion may queue behind such an
entry, and a follower that owes an answer for 5 s is failed over. So after 0.6 s it takes whatever fits. Its primaries keep only 8 MiB under way on full shards, which bounds that.

A member used to be failed over with 8 MiB free. Its store now stops large values at 32 MiB, so that point would never have come. It is now 64 MiB.

## Wrong guesses

All figures are from a debug build, on tmpfs, with a load average of 50 to 170 on 32 cores.

- **That a paced write would simply wait.** Its gateway took the wait for a queue, narrowed its window, and refused 8 of 538 pops as an overload. A wait for room is now reported like a slow disk, and all 620 ran in 17 s.
- **That room would be shared fairly.** Small writes took it as it came, and some writes waited for a whole load of 30 s. Now every write waits for as much room as the neediest, and a waiting write keeps the value that it has read.
  Room also goes to the oldest write first, which showed no gain by itself. With 48 clients that rewrite values of 1 and 8 MB on full disks, the slowest of about 800 writes still took 17 to 19 s.
  With 128 clients on half-full disks, 9 to 22% were refused as an overload, and up to 10 timed out after 30 s. We didn't find why the tail is so long.
- **That counting a `COPY`'s bytes would be enough.** Members still reached 440 MiB, since a second entry of 20 MB started while the first was under 24 MiB. Holding it back gave 213.
- **That mirrors would get a full disk going.** Of the disks that 0.6.0 filled, most had no mirror left. They had 65 to 180 MiB of log, nearly all of it unflushed.
  What helps is the 256 KiB set aside behind each ended segment and manifest file, and a torn frame: about 8 to 11 MiB.
- **That flushes which must happen could skip the rule.** A torn first frame makes a start flush every replica, and those flushes took all of that room.
- **That only primaries and followers append.** A new primary fetches entries too.

## What is left

A compaction needs room for its shard's live data. If a disk that 0.6.0 filled has none that fits, the member still logs epochs and deletions, and gets out once a shard has shrunk enough.
Until then, a shard with large entries that this member lacks takes no writes. Rewriting one run without its hidden rows would need less room, but its table could have no label, and a shard of one run would gain nothing.

Writes stop while a slow compaction makes room, and aren't spread over its length. In one run of `merges_outrun_the_proof` the removal ended in 61 s and no write got `OOM`, but one stall took 12.7 s, where 0.6.0 has had 10.

A follower can't tell its primaries that it is short. If its shard can never be compacted, they go on until it has 3 MiB left, and that shard then stalls.
