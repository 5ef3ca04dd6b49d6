# Three seeds of limits and sizes (open)

**Found by** the simulator, in 25,000 fresh seeds each of `--limits` and `--sizes` on `ceae3f12`, from 1810000000. No held volume was destroyed in any of them. We only read the ends of these traces, so the fault may be a check's.

| Seed | What broke | What the trace shows |
|---|---|---|
| 1810009073, `--limits` | A member is drained outside its window | Eight leavers come from several requests with different windows. It happens as the window of 02:00 opens, to one that was given 05:00 |
| 1810022597, `--limits` | The same | Five other leavers are destroyed, and the window closes. A leaver that had already been drained then counts as draining |
| 1810018318, `--sizes` | The autoscaler goes down to 8 within a day of high use | It had gone from 8 to 11 in the instant in which the store was lost. Afterwards it asks for 8, so the growth was probably never saved |

**Tests.** `no_leaver_among_several_requests_is_drained_outside_its_window` and `a_lost_store_does_not_take_the_autoscalers_latest_growth_back`, which are expected to fail.
