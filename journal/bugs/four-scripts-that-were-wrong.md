# Four regression scripts failed through no fault of Ebb's

**Found by** a run of every script on a busy machine.

| Script | Cause | Change |
|---|---|---|
| `safe_to_stop_leaves_the_endpoint_serving` | Its first machine couldn't reach the orchestrator for 20 s. A bridge takes the lowest hardware address of its ports, so a later machine changed the one that the first had learned. | The scripts' bridge has a fixed address, and so has the audit's. The set-up alone failed in 4 of 60 runs before, and in none of 120 after. |
| `config_that_kills_after_its_trial` | A rollback takes eight lives, and the script allows 90 s for lives of 10 s. Its `pgrep` stretched them to between 10.4 and 10.9 s. | It reads the process's id from the host's log. The limit is the same. |
| `event_loop_touches_no_file` | strace left in the middle of a `preadv2`, before it had printed the flags. | That one unfinished call isn't judged. |
| `power_cut_with_one_machine_dead` | It still demanded that no person be needed. | It demands the wait and its reason, then `ebb forget`, and then every shard within the same 40 s. It also reads its keys back. |
