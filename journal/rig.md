# A rig for shrinks of real size

## The problem

The shrink was tuned with shards of a few MB on one shared disk. A real shard has 2.9 GB, and a real member has a link and a disk of its own. Experiments with single
copies had shown that comparisons, reading back and the pace cost far more there. But nothing timed a whole shrink against a known limit, and the drain simulator
stopped its clock at the last copy.

`ebb-measure rig` builds capped machines on one real one, and runs the driver and workers of `ebb-measure machines` on them.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| Cleaning up | The run has its own PID, mount and network namespaces, so the kernel undoes everything. After `kill -9`, no process or loop device was left, and the next run removed the empty cgroups | Undoing each step by hand, which a kill would skip |
| Disks | An ext4 on a loop device for each host, with its image in memory, capped by `blkio` | Folders on one disk, where members see that they share it, and sync together. Caps in the root cgroup, which would outlast a killed run |
| A large shard | Ordinary writes, with hash tags that fall in its slots. Any release takes them, and every key is checked | Fabricated tables, which need a patched member |
| How many | One, with two replicas that move. That peaks at 19 to 21 GB | Two need about 35 GB. `--large-shards 2 --space 40GB` allows it, and was not run |
| Who leaves | Two holders of the large shard are retired by name | Leaving it to Ebb, which prefers the emptiest members. Naming hosts without `--zones` was refused, since the zones that shrink are chosen apart from them |
| Telling comparisons from reading back | A member has an `ebb-digest` thread while it compares | `status`, which doesn't say |

[Slowing machines in mid-drain](slow-machines-on-the-rig.md) came later, with two lighter shapes.

The roofline is the larger of a survivor's even share and the largest replica that moves, over the lower of the link's payload rate and the disk's. It leaves out the
clients' bytes, which were 2 to 3% of a cap.

Most of a run is not the shrink. Writing the data took 60 to 111 s, its merges 27 to 45, and the last check 60 to 250. One thread serves the large shard, and it was
busy throughout the check. So the data has values of 1 KiB by default, which are a quarter as many rows to compare as the main job's. Two guesses failed. Reading the files
into the cache first cost 25 s, and the thread stayed the limit. Writing and checking the keys in the order of their slots gained nothing that we could tell from noise.

## What it cannot show

- **Stock socket limits.** `net.core.rmem_max` and `wmem_max` are read-only inside a network namespace, and the machine's own were shared with other work. So every run had
  4 MiB, where most distributions have 212,992 B. The rig prints the limit. On a machine of your own, set both with `sysctl` first.
- **Delay.** The kernel had no netem, and the rig adds none. The limit above matters most with a round trip of a few ms.
- **CUBIC.** The kernel refused it as a namespace's default, so every run used BBR.
- **A disk whose reads and writes share a cap.** `blkio` has one for each. So reading back could hide behind the copies here, and on such a disk it can't.
- **Many large shards.** With one, only two survivors are busy to the end. The small shards are also moved off its holders, which took 1.13 times the least bytes, and
  left 2 replica sets of 15. Count sets with `--large-shards 0`.

## The baseline

[The manual](../docs/performance.md#capped-machines) has five runs of `7852ecfe`. No answer was wrong in any. The machine was never idle: its load average was 40 to 273
on 32 cores. Other processes had a raised priority during part of the `disks` run at 236. The two runs with values of 256 B used a development build of the driver, and
the `links` one wrote its keys in the order of their slots. **Take the baseline again on an idle machine before judging any latency by it.**

- The drain itself reached its roofline in the two calmer runs without a deletion: 25.6 s for 24.4, and 12.3 for 12.0.
- A copy is read back only once it has all arrived. On `disks` that doubles the time.
- The worst p99 was in the first 5 s in four runs of five. In the calmest, the windows had 120, 3.8, 13, 11 and 8 times the p99 before.
- A large copy stays with a slow source. With one leaver's link at 12 MB/s, the shrink took 269 s, though two other replicas could have sent it.
- Comparisons suffer most from a busy machine. `--compare` took 67 s at a load of 83, and 144 s at 273, where one such shard had taken 13 to 20 s.

### Again, with less load

The same program at a load average of 40 to 50, with values of 16 KiB, one run each. Large values cut a run to under two minutes, though they hide the cost of comparing rows. The smaller size
takes 65 s and shows the same effects, so use it to try a change. An idle machine was still not to be had, which the p99 before shows.

| | Over the roofline | Drain; then reading back, s | Write p99 before; in each 5 s, ms |
|---|---|---|---|
| `links --value-size 16KiB` | 1.17 | 26.0; 3.1 | 15; 909, 24, 20, 26, 24, 22 |
| `disks --value-size 16KiB` | 2.04 | 12.1; 11.9 | 13; 87, 11, 67, 37, 39 |
| `links`, also with `--data 400MB --large-size 1.5GB` | 1.18 | 13.6; 1.5 | 16; 56, 8, 13 |
| `disks`, the same | 2.11 | 6.3; 6.3 | 15; 77, 93, 17 |

## The simulator

`ebb-drain-sim` now runs until the proof passes. A store in memory compares and reads back at once, so the simulated machine holds a comparison's report until all three
replicas have been read at 175 MB/s, which is 2.9 GB in 13 to 20 s. It reads back at the store's pace, and at most at 1,000 MB/s, which is the most that the rig was let show.

| Drain; comparisons; reading back, s | Rig | Simulator |
|---|---|---|
| `links` | 25.6; 0; 2.8 | 27.4; 0; 2.5 |
| `disks` | 12.3; 0; 12.1 | 13.4; 0; 11.5 |
| `links`, with a slow leaver and the deletion | 266; 0; 2.8 | 263; 0; 2.8 |
| 20 members, even shards and a slow leaver, at loads of 148 and 168 | 6.4; 10.6 and 15.5; 0 | 4.1; 2.1 to 4.2; 0 |

```sh
ebb-drain-sim --from 10 --to 6 --shards 64 --gigabytes 0.3 --large-shards 1 --speed 2300 --pair 2300 --spread 0 \
  --separate-reads --pause-every 0 --no-deletion --writes 200 --link 119.5 --disk 1000    # or --link 1195 --disk 250
```

So the drain and the reading back agree within about 10% on the presets. **The cost of comparing is not confirmed,** since the rig's threads were short of processors.

At first, readers shared a machine equally with its streams. At 9 GB a member, reading back then outlasted the drain by 10 s, where 90 real machines had ended 1.5 s after
the last byte. With readers first it was 0.1 s, but see below.

| 7.2 TB, one run each, with `--speed 1100 --pair 600 --spread 0.1` | In all, s | Drain | Then comparisons | Then reading back |
|---|---|---|---|---|
| As it is | 349 | 151 | 76 | 198 |
| `--slow-source 100` | 632 | 173 | 458 | 182 |
| `--disk 250` | 2,444 | 2,418 | 0 | 25 |

The last row moved 1.48 times the least bytes, and that was the simulator's fault. Its readers came first, and took all of a disk whenever the time left looked short. The
receiver's copies then stood still, so the leader took it for slow and began them again elsewhere. A real disk shares itself among
its threads. At a third of the size (`--from 30 --to 18 --shards 680 --disk 250`), readers that come first moved 1.451 times the least in 2,256 s, and readers that share
equally 1.006 times in 929 s, with 1,107 s of reading back after it. They share again now. So reading must never be given priority over copies on one disk.

The two older tests stop at the drain's end, as they did. With two new ones and `mimalloc`, the tests took 460 s of processor time, against 534 before, side by side.
