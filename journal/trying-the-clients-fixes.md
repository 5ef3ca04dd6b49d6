# Trying 0.6.0's fixes for clients

A model that wrote none of these fixes tried them on real processes, with a debug build of 9ca8f5b5, on a crowded machine. It also compared each changed test with the one that it replaced.
Unless a row says otherwise, each scene ran once. The probes that found nothing were not kept.

## What it found

| Find | 0.5.0 | 9ca8f5b5 | Outcome |
| --- | --- | --- | --- |
| All three holders of notes are retired and switched off, as after a shrink | No error | Each new connection's first transaction gets `UNCERTAIN`, for a minute | [Fixed](notes-of-watches.md#silence). `freed_hosts_stop_transactions` |
| An upgrade from 0.5.0 while a password overlaps | Doesn't apply | The endpoint answers `WRONGPASS` for a second, in three runs of three | [Fixed](bugs/restarted-gateway-keeps-an-ended-password.md). `upgrade_locks_old_passwords_out` |
| A stream of unawaited calls, after its gateway's freeze of 6 s | No error | The calls of the freeze are refused, and those of the next 5 s too | [Fixed](bugs/freeze-refuses-a-stream-for-5-s-more.md). `freeze_refuses_a_stream_for_5_s_more` |
| node-redis with RESP2 awaits the same `INCR` every 10 s, through one maintenance | No error | Three calls in a row are refused, over 20 s, since a fence counts at most a second for each | Reported to the fence's author |

None of them loses a write or gives a wrong answer.

## What held

| Area | Scenes | Result |
| --- | --- | --- |
| Ordinary use, beside 0.5.0 | redis-py, ioredis and node-redis with lone writes, transactions, watch loops, a connection for each call, and idle clients. A killed gateway, a dead host, a rolling maintenance, a shrink, a retirement, and a crash of everything | No counter repeated a value. Apart from the finds, errors and stalls were alike. A watch loop whose gateway dies now waits up to 3.5 s more, as the manual says |
| One dead host | Each of five in turn, just after a creation and after a staggered restart | No first transaction was refused at any other gateway |
| Lost watches | 24 watchers of ioredis 6 and 5, as cluster clients and as `proxy`. They send `EXEC` at once, after a refused read, 35 s later, or after a second `WATCH`. A freeze, alone or before a kill or a maintenance; two dead hosts; a crash of everything; a retirement; `SIGTERM` | None of 168 ran unwatched |
| Moves | 13 kinds of client in 12 moves, with the clients paused for up to 4 s. Then 12 more, with the old or new gateway paused for up to 3.5 s | None of 312 doubled or reordered. valkey-glide twice failed to go on within 20 s, and once on 0.5.0 |
| Cuts | Eight clients each write a chain of keys while two others export, through kills, freezes, partitions and slow disks and links | None of 398 exports had a gap, with 24 `UNCERTAIN` writes. 0.5.0 passes too, so this is too blunt for the race that was fixed |
| Expiry | `PX`, `PXAT` and `PEXPIRE`, with 137,000 reads through failovers, slow links, crashes and 15 settings of the clocks | No key went early or returned. No `PTTL` was too low, or above its life. With 60 ms each way on the links, `PEXPIRETIME` was up to 55 ms early after a failover |
| Old passwords | Nine ports, with no orchestrator, through kills, a host's restart and a freeze past the overlap's end | Each took the password until its end, and none after |

Backups were not restored, and no disk lost unsynced writes.

A wrong guess: ioredis's watch loops seemed to get more errors in a hand-over, in three retirements of three against none of five. Ten maintenances on each release gave about 32 errors in nine moves, and in seven.

## The changed tests

| Test | Verdict |
| --- | --- |
| `slow_moves`: `a_notified_client_may_follow_…` and `a_redirected_call_that_arrives_with_new_ones_…` | **Weaker on going on.** The client must now call for 5 s before its last call has to run, where 5 s of silence used to do. That hides the fourth find. The check of order is the same |
| `slow_moves`' check of refusals | **Slightly weaker.** It also accepts a plain `UNCERTAIN` that says `it was not run here`. The count still proves that such a call didn't run |
| `tickets/tests.rs`, three tests | **Weaker on going on.** A refusal must end after 60 s of silence, where it was 0.5 s or 4 s |
| `upgrade_leaves_reads_at_a_standby` | **Narrower.** It checks for `MOVED` on plain connections, and no longer stock libraries' order after 0.4.0. No connection of 0.4.0 can be made beside this release. It gains a check that a writer stays |
| `watchers_that_keep_closing_…` and `equal_watchers_…`, now `no_number_of_equal_watchers_lets_one_through`; `a_neighbours_retry_…`; two tests of `an_end_that_may_be_no_fault_…` | Stricter on safety. They no longer demand that a fifth try runs, and a watched retry runs one try later. The manual says so |
| `every_gateway_knows_of_a_watch_after_…` | As strict once the maps have dropped the dead. Before that, another slot may now be refused |
| `a_gateway_that_wakes_after_long_…`, `a_first_deadline_goes_by_most_…`, `slow_questions_shorten_no_remaining_life` | Stricter |
| `a_life_that_began_while_the_shard_lagged_…`, `a_remaining_life_is_no_longer_…`, `missed_replies`' test | As strict. The first two drop asserts of the behaviour that was the bug |
| `a_clock_that_stood_still_…`, `fast_clocks_are_doubted_…` | They were expected to fail, and the fault model now excludes them. Their replacements check what is still promised |
| `crash_of_a_new_release_doubles_writes`, `dead_gateway_splits_a_pipeline`, `getdel_that_is_cut_…`, `hand_over_repeats_glides_scans`, `paused_pipeline_…`, `proxy_hides_a_lost_watch` | The same. Each now checks the remedy. The last passes by `IFEQ` alone, so it says nothing of watches. `proxy_closes_a_watchers_connection` keeps its strict cases |
| `plain_gateway_dies`, deleted | It was expected to fail for the same reason. `gateway_dies --plain` still shows it |
| The three scripts of odd replicas | The same asserts. They no longer make the odd replica by changing its memory, which a member now notices |
| The unmarked copy in `a_place_changes_hands_…`, deleted | Only 0.4.0 could make one |
| A frame's version in `crates/net`, tests' addresses, and tests that moved into one program | No assert is weaker |

The tests of conversions in `crates/cli/tests/upgrade` were not reviewed.
