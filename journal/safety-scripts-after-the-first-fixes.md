# The safety scripts after the first fixes of 0.6.1

Every script of `security`, `loss`, `wrong` and `earlier` ran once on `0d50333a`, 18 at a time, at a load average of 80 to 250 on 32 cores. Of those that weren't expected to fail, 544 passed and 6 failed.

| Script | How it failed | What is known |
|---|---|---|
| `stock_applications_run_unchanged` | Dramatiq could send no message | [A fix had caused it](bugs/unpack-past-its-limit-keeps-half-a-script.md), and that is mended |
| `waking_stream_swaps_equal_writes` | A stream of redis-rs was reordered in one move of 60 | Two causes, both in 0.6.0 too: [the library reverses a backlog](bugs/redis-rs-reverses-a-backlog.md), and [Ebb took a pilot for ended that had grown](bugs/grown-pilot-passes-for-ended.md), which is mended |
| `two_admins_at_once` | Twice, both of two applies with `--if-generation` were refused | [The script was wrong](#two-scripts-that-were-wrong) |
| `upgrade_closes_a_stopped_client` | Its last `GET` was refused, since the gateway had no room | [A fix had caused it](bugs/refusal-outlasts-its-pipeline.md), and that is mended |
| `split_pipeline_takes_its_own_ticket` | Some clients didn't go on within 20 s. Nothing doubled or changed its order | [The library resends a pipeline one command at a time](#slow-resends), as on 0.6.0. The script is unchanged |
| `new_leader_forgets_a_closed_window` | It found no moved value to damage | [The script was wrong](#two-scripts-that-were-wrong) |

## Two scripts that were wrong

`two_admins_at_once` raced two hand-written files, with 6 and 13 members, among scales and cancels. Once scales had replaced both sizes, both files were refused as old.
The manual of 0.6.0 says so too: `apply` "refuses a file that would put back a value which a scale has replaced", and only `--force` applies it as it is. 0.6.0 itself let `--if-generation` lift that guard, [which the manual never said](bugs/if-generation-applies-an-old-size.md).
We weighed bringing that back, since a program may have come to rely on it. But a job that fetches the generation and applies an old file would then shrink a cluster unasked.
The script now adds `--force`, so only the generation can refuse the loser.

`new_leader_forgets_a_closed_window` looked for the moved shards after it had killed the leader, which is the leaver's only mate in its zone. With the leader down for 4 s we saw the leaver take those shards back, from the copies that it had kept.
Nothing may move in a closed window, so none counted as moved. The script now notes them before the kill, and damages the same values.

## Slow resends

A client with RESP2 gets no notice, so each pipeline that is under way in a move is redirected. A capture of eight clients showed 9,405 `MOVED`s in one second, after which redis-py resent each pipeline's 200 writes one by one, and awaited each.
That took 2 to 3 s at a load of 80. It takes over the script's 20 s once a write takes 100 ms: with disks that sync in 110 ms, one such client on 0.6.0 failed in the same way.
No reply is wrong, and no wait of Ebb's is involved. Only running a pool's pipelines at the old gateway would avoid it, and a client that sends nothing else would then never move.
