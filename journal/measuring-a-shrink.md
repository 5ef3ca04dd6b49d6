# Measuring a shrink

`ebb demo` has to show the main job on two cores, and `ebb demo -o json` has to time it the same way in every later
version. The shrinks in `ebb measure` are the same code with other flags, so the two can't drift apart.

## Making sure that a coordinator moves

The planner spares coordinators when it can: 15 to 9 members moved none. Emptying a zone would move one, but would change
the layout being measured. So the demo retires the host of the coordinators' leader, which is also the hardest one to move.
It pauses the cluster around that request and the shrink. Otherwise the operator would start a replacement between them.

## Catching the drain halfway

An uncapped 15 to 9 shrink of 64 MB took 0.7 s in all, and the demo looks at the status every 100 ms. More data would slow
the demo on a small machine. So a drain under 1 GiB is capped to last about 6 s, and the output says so. A capped run's
drain rate measures the cap: compare versions with `--no-deletion`, `--drain-rate auto` or more data.

The demo doesn't assume that it was in time. It reads the ledger just after the deletion, and fails unless a leaver was
still short of `drained`.

The first cap divided the bytes among all survivors, and counted values alone. Both were wrong. With one leaver, 15 to 14
took 94 s, as if only two survivors were receiving. With 1 B values, keys are nearly all of the bytes, and the demo didn't end in two
minutes. With both corrected, those shrinks took 14 s and 5.5 s.

## What is counted

- Time runs from the first request until `status` says converged, and the leavers' folders are checked to be gone then.
  `ebb wait` shares that code. In 12 shrinks it exited 5 to 13 ms after the operator's record of the end, on a busy machine.
- The drain rate divides the smaller of the bytes moved and the bytes that the leavers held, so that copying a shard twice
  can't raise it.
- Latency windows start at the request. Windows counted from the start of the load would dilute the first with calm seconds.
- "Every shard takes writes" is one acknowledged write to each shard, sent after the deletion. It is not read from `status`.
- Growth first measured 0.14 s, because a cluster was called converged as soon as its new members ran. It now counts as
  converged only once they have their share of the data.
