# What the fixes of 0.6.1 cost the main job

`ebb demo --members 90 --to 54 --rate 150000 --data 8GB` ran alternately on 0.6.0 and on `7fa43171`, on an idle machine with 32 cores and one disk. That commit has the
[readings after a wait](readings-after-a-wait.md), the [floor of free space](floor-of-free-space.md), the [request's budget](request-budget.md) and the fixes to holds, watches, pipelines and credentials.

| Run | Shrink, s | Writes back after the deletion, s | Write p99 before, ms | Write p99 in the worst 5 s, ms |
|---|---|---|---|---|
| 0.6.0 | 43.2, 42.5, 43.5 | 1.2, 2.4, 2.4 | 58, 354, 336 | 975, 2,245, 2,408 |
| `7fa43171` | 51.9, 50.0, 51.7 | 1.4, 2.2, 1.6 | 457, 85, 356 | 1,204, 1,769, 1,147 |

Every promise held in every run, and no request failed. The shrink is a fifth slower, and the ranges don't overlap. The other figures' ranges do.

The staying members' logs had no renewal of an exclusion, so a second reading is unlikely to be the cause. The leavers' logs were gone by then.
