# A rolling maintenance runs one write late (open)

**Found by** a model's independent test of [the fix for withheld redirects](withheld-redirects-reorder-ioredis.md), at a load of about 400.

**How it shows.** A default ioredis sends 1,600 unawaited calls a second, some in pipelines of 300. The members pause for 4.5 s as its gateway's host enters maintenance. The next host enters maintenance within 0.5 s of `ebb wait --hosts`.
One acknowledged write then runs behind about 4,000 later ones, and its neighbours get `UNCERTAIN not run`. Nothing ran twice.

| Build | Rounds with that write |
|---|---|
| 0.6.0 | 3 of 8 |
| `f0169ab0` | 1 of 14, and 3 with other reorders |
| `ceae3f12` | 1 of 8, and 4 of about 15 before those |
| The same with no second maintenance | 0 of 8 |

**Cause.** Not traced. It is probably the large first batch of redirects, which that entry leaves by reasoning. Nothing was built for it.

**Test.** `rolling_maintenance_runs_one_piled_up_write_late`, which is expected to fail, though not in every run.
