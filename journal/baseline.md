# The baseline

**`300997b`** is the first commit at which the main job runs: a shrink under load that moves a coordinator, has every pod
and the operator deleted at half the bytes, and reads back every acknowledged write. Later versions are timed against it,
alternately, with a command whose flags and JSON fields stay as they are:

```sh
cargo build --release
target/release/ebb demo -o json --members 90 --to 54 --data 2GiB --rate 150000
```

Nine runs, in three sittings on 32 cores with one disk. Every promise held in each.

| | Runs | Median |
| --- | --- | --- |
| Shrink time, s | 21.7, 20.4, 12.8; 20.9, 21.6, 22.7; 29.3, 15.5, 13.1 | 20.9 |
| Drain, MB/s | 137, 145, 231; 142, 137, 130; 101, 190, 226 | 142 |
| Write p99 before the shrink, ms | 188, 232, 189; 181, 187, 203; 171, 177, 60 | 187 |
| Deletion until every shard takes writes, s | 6.1, 5.0, 2.8; 5.4, 5.3, 6.9; 4.0, 2.6, 3.1 | 5.0 |

During the shrink the baseline didn't keep up with the load: p50 was hundreds of milliseconds to seconds. The spread between
runs is mostly the host's other tenants, which is why only alternate runs are compared.

## 0.6.0 beside it

The same command, alternated on one machine, with the runs in their order. The baseline's lock file needs an update, so it builds only without `--locked`. It has 1,024 shards, and 0.6.0 has 512.

| | `8271b5b3` | `300997b` |
|---|---|---|
| Shrink time, s | 10.2, 11.6, 28.4 | 18.9, 24.3, 20.6 |
| Deletion until every shard takes writes, s | 1.2, 1.1, 1.7 | 4.2, 5.6, 2.0 |
| Write p99 before the shrink, ms | 401, 60, 99 | 108, 121, 395 |
| In its median 5 s | 360, 83, 276 | 3,195, 7,111, 5,538 |
| In its worst 5 s, apart from the deletion's | 360, 83, 1,036 | 5,014, 9,110, 5,538 |
| Writes of unknown fate | 0, 0, 0 | 35,074, 32,084, 45,998 |

Every promise held in all six. The new build's third run was the slowest of them, and we didn't find out why. The host withheld 34 processor-seconds from it, and 6 to 18 from the others.
