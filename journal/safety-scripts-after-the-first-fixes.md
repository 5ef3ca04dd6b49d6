# The safety scripts after the first fixes of 0.6.1

Every script of `security`, `loss`, `wrong` and `earlier` ran once on `0d50333a`, 18 at a time, at a load average of 80 to 250 on 32 cores. Of those that weren't expected to fail, 544 passed and 6 failed.

| Script | How it failed | What is known |
|---|---|---|
| `stock_applications_run_unchanged` | Dramatiq could send no message | [A fix had caused it](bugs/unpack-past-its-limit-keeps-half-a-script.md), and that is mended |
| `waking_stream_swaps_equal_writes` | A stream of redis-rs was reordered in one move of 60 | Untraced, and not compared with 0.6.0. It is a wrong answer |
| `two_admins_at_once` | Twice, both of two applies with `--if-generation` were refused | Probably the new rule that a file which undoes a scale needs `--force`. The script is unchanged |
| `upgrade_closes_a_stopped_client` | Its last `GET` was refused, since the gateway had no room | Untraced |
| `split_pipeline_takes_its_own_ticket` | Some clients didn't go on within 20 s. Nothing doubled or changed its order | Untraced. It has failed on crowded machines before |
| `new_leader_forgets_a_closed_window` | It found no moved value to damage | Probably the leaver stood in for the killed leader, so no shard counted as moved |
