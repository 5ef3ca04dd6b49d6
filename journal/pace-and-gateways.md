# Should a host's gateway steer its copies?

No. It was built and measured, and isn't in the product.

## The question

On [90 machines](machines-benchmark.md#with-clients-placed-by-load-and-a-pace-by-bytes) the pace stayed at 97% while write p99 went from 0.8 s to 2.9. We blamed waits at the gateways' hosts, which carry both clients' packets and
copies, and which no member times. Does it help clients if the latency that a host's gateway measures steers that host's copies, and what does the drain lose?

One machine can't say, since no packet waits there. The smallest cluster that can has 30 hosts and 6 load machines. Each gateway's host then has the same 10,000 requests a second as on 90, and a third of the survivors have one.

## What was built

| How the figure reaches the pace | Verdict |
|---|---|
| Through the coordinators' leader | A second later still, and two more messages would change |
| A file in the host's shared memory | The gateway knows nothing of that folder, and a stale file needs a rule |
| **On the gateway's check-in with its host's members** | Built. It is one more question each second, asked only after the finalize, and never on one machine |

The member keeps a second calm latency for its gateway, since that includes a round trip more. Its share follows whichever of the two figures is further over what is tolerated. The floor is unchanged, so a drain still ends.
The change is `experiments/drain/gateways-steer-the-pace.patch`. Its test fails if the gateway's figure is ignored.

## What it gained

```sh
ebb-measure machines --listen IP:7711 --clients 6 --members 30 --to 18 --rate 50000 --data 3GB --hot-data 32MB --connections 102 --before 10s
```

These twelve runs shared one set of virtual machines with 4 cores, and are numbered in their order. Each moved 38 GB and deleted every pod. Every key read back right, and no request failed. The builds had no LTO.
The machines' hosts withheld 8 to 15 of 146 cores, and up to 1.9 from one machine. The worst window leaves out the deletion's, and may be as short as a second.

| The pace | Runs | Shrink, s | Write p99 before; in the worst window, ms | The ratio |
|---|---|---|---|---|
| **As shipped** | 1, 3, 8 | 13.3, 14.8, 14.4 | 83; 168 and 64; 160 and 59; 130 | 2.0, 2.5, 2.2 |
| The gateway steers too | 2, 4, 11 | 18.8, 14.7, 16.4 | 457; 983 and 266; 281 and 77; 258 | 2.2, 1.1, 3.4 |
| It is held to the members' calm latency, and its host's window to a queue of 2 ms | 5, 10 | 18.9, 17.0 | 79; 868 and 134; 179 | 11, 1.3 |
| No gateway, but the tail counts waits of up to 1 s | 7 | 16.1 | 69; 152 | 2.2 |
| That, and every window has a queue of 2 ms | 9 | 19.0 | 82; 124 | 1.5 |
| `drainRate: 90MB` | 12 | 34.5 | 89; 301 | 3.4 |
| As shipped, with `--local --pool 1000` | 6 | 15.9 | 47; 117 | 2.5 |

**The gateway's figure gained nothing that these runs can show.** The p99 before a shrink, which no variant touches, ranged from 59 to 457 ms with the neighbours. Runs 2 and 4 began at their worst, so their times and ratios say little about the change.
Run 5's 868 ms came just after the deletion's window, and wasn't traced. Its other windows had 128 at most.

## Why not

Members logged both figures at each heartbeat.

- **A gateway sees no more than its member does.** In run 2, while clients' p50 was 358 ms and their p99 983, the six gateways put the tail at 65 to 87 ms. Their members put it at 36 to 112.
- **The slow hosts weren't the gateways'.** They were those that lost half of their processors to neighbours, and only one of the three had a gateway. All six addresses slowed together.
  A connection's replies leave in order, so most requests wait for the slowest member. A gateway stops its clock when a reply is ready, before that wait.
- **The estimate of the tail can't see a long one.** It is the mean plus 2.5 deviations, but a request counts for 100 ms at most in the squares, and in full in the mean. So slower requests *shrink* the deviation.
  If a tenth take 500 ms and the rest 20, it gives 68 ms. On 90 machines the calm latency was 61 ms, so 92 were tolerated, and little but a mean over that could have lowered the pace. That fits its 97%, though no member's figures were kept then.
  `it_yields_when_a_tenth_of_the_requests_take_half_a_second` shows it, and is expected to fail.

So our guess about the gateways' hosts was probably wrong on 90 machines too. Mending the estimate is one line, but it also raises the calm latency, and the queue that a window allows is a sixth of that. Run 7 had that line, and
met no such tail. It also changes the pace on one machine, where p99 is over 100 ms, and that wasn't timed. So it stays out.

## What would hold the p99

A lower rate alone doesn't. Run 12 took in a quarter of what a plain copy got (246 MB/s at the slowest receiver), and its p99 was the worst of any run that began calmly, apart from run 5. A fixed rate sends pieces of 4 MiB at full speed.
[Plain streams](roofline-of-a-shrink.md#separate-machines) of 60 MB/s did the like, with no Ebb in their path.

A short queue may. Run 9 nearly met the target of 1.5 times, and took a third longer. That is one run. On these machines a tunnel uses the same four cores as the member, and a plain copy takes two of them, so the targets for rate and for latency compete for those.
The next things to time are that queue and the mended estimate together, at 90 machines and on one.
