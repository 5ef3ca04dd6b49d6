# One instant of all shards, without a clock

## The problem

A client writes an order on one shard and then its payment on another. A restore that has the payment must have the order. Shards share
no log and no clock, and clients talk behind Ebb's back, so Ebb can't see which write depends on which.

## Options

- **Timestamps.** They are as exact as the clocks, on which no answer of Ebb's may rest.
- **Asking every shard twice, with nobody held.** Whichever shard is asked first can acknowledge a write that another's, asked later, depends on.
  Without a clock, somebody has to wait.
- **A logged marker, and a second entry that says that the hold lasted.** That was the plan. It costs every shard two synced entries
  for each cut, idle or not: about 24,000 replica entries a second at 8,192 shards. It also needs a new kind of entry.
- **A cap on the commit, confirmed like a read.** Chosen. Only this one was built.

The primary names its log's end, and commits nothing past it until released. Everything that depends on a later entry already waits
for its commit, so reads needed no code, and those that see nothing new aren't held. Writes in flight commit as usual, and new ones
sync meanwhile, so a hold costs only what it lasts beyond one commit. The write path gains a look at an empty list for each commit.

I first meant to hold answers, and not commits. A read of committed data carries no index, so it would have slipped through.

The second entry was to prove that no other primary had answered meanwhile. The round that confirms a read proves the same, if it starts after the release.

An export takes the tree as it is at the hold, with the uncommitted entries laid over it. So it needs no store. At first it held at the last commit, which [left out uncertain writes](bugs/export-passes-an-uncertain-write.md).

## The simulator

It takes a cut about every 150 ms, over links that lose messages and delay them by up to 2 s, and compares each with the true logs. 400 seeds passed.

| Without | First seed that fails | How |
|---|---|---|
| `CutsHoldCommits` | 7 | A shard had committed three entries past the cut |
| `CutsAreConfirmed` | 237 | A cut ended a shard two entries early |
| `LateHoldsAreVoid` | 11 | A new primary's hold came after the release, with a later write |

## What a hold may cost

All shards wait for the slowest primary. So all are asked for their logs first, and nobody is held unless every slot's primary has answered.
A hold ends by itself after four times as long as that took, within 50 to 500 ms.

That was not enough. By the code, a primary 600 ms away would have made each cut void, and the retries would have held the cluster for almost half of the time. There is now no
attempt beyond 500 ms, and each hold is followed by a rest of nine times its length.

Any change of primary within a hold voids the cut. The logs are uploaded all the same, so a run of void cuts is lag, and no gap.

## Measured

With a release build of about `479bc4bf8`, on a 32-core machine whose other work kept its load above 100. `backup_costs.py` switches one cluster's backup off and on, for 8 s each, in the order off, on, on, off, twice.

| | Without | With |
|---|---|---|
| 15 members, pipelines: thousands of writes a second | 177, 93, 112, 133 | 135, 76, 121, 93 |
| Processor time for each, µs | 39, 55, 48, 43 | 51, 62, 50, 54 |
| 15 members, 24,000 writes a second: p99, ms | 5,669, 193, 75, 131 | 69, 72, 48, 51 |
| 90 members, 30,000 writes a second: p99, ms | 313, 151, 110, 217 | 208, 369, 399, 208 |
| Processor time in all, s | 61, 68, 68, 68 | 69, 69, 66, 71 |

The noise is larger than the aims, which were 5% of the throughput and 1.25 times the p99. The medians miss both: 13%, and 1.6 times with 90 members. On a crowded machine
a hold lasts until the unluckiest of 90 processes is scheduled, which may be the cause of the second. Holds were not timed.

## The cost on an idle machine

`backup_costs.py` at `21805669`, on 32 cores. Our time limit ended `PART=latency` in its eighth turn, so that run has no verdict.

| | Off | On | On | Off | Off | On | On | Off |
|---|---|---|---|---|---|---|---|---|
| 15 members at their peak: thousands of writes a second | 305 | 293 | 278 | 295 | 285 | 279 | 285 | 312 |
| Processor time, s | 87.7 | 96.4 | 97.4 | 92.3 | 90.2 | 99.7 | 97.1 | 90.8 |
| 90 members at 150,000 a second: p50, ms | 17.3 | 17.8 | 15.9 | 16.9 | 15.6 | 16.1 | 17.3 | |
| p99, ms | 40 | 40 | 76 | 119 | 29 | 39 | 389 | |
| Processor time, s | 96.7 | 104.1 | 97.6 | 95.2 | 94.7 | 101.0 | 102.7 | |

A backup costs 5% of the peak, and 6% more processor time at the fixed rate. The p50 doesn't move. The p99 varies too much to tell, though its worst turn had a backup.
