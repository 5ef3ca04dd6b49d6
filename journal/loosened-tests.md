# Tests that were loosened or changed

A reading of the history up to 200e88c9, by a model, found eleven that were loosened. Another model, which had changed none of them, compared each commit with today's test. The scripts that are said to pass were run once, on a debug build.

| | Commit | Today | Verdict |
|---|---|---|---|
| T1 | 805f89eb | `two_old_disks_wait_for_the_third_however_long_it_is_away` has its first name and body. The test that expects a missing write first demands 600 s of waiting, and then a person's word. | Restored |
| T2 | 1fffd161 | `no_case_loses_a_write_and_none_waits_without_need` accepts a loss only if every replica is an old copy or was given up by a person, and never while the leader doubts. The case that was let in is forbidden again. One old copy beside two given-up replicas is newly accepted, and two beside an emptied disk newly forbidden. | Replaced by the rule that only a person gives up a disk |
| T3 | cdf9671e, 4fcfd3c9 | `an_old_disk_beside_empty_ones_goes_on_only_at_a_persons_word` demands a recovery and no unaided restart in every seed, and such a restart no longer clears what was acknowledged. Two exceptions stay in the simulator, both for a restarted quorum of one voter. That for zone spread ends at its first epoch that takes writes, which is promise 4. That for a destroyed member in the map ends at its first proposal. | The test is restored. The exceptions describe a tentative restart, and cover no write |
| T4 | 25359619 | See [its own entry](bugs/slow-proof-is-older-than-3-s.md). | Not judged here |
| T5 | c4d64770 | The old test was ignored, and asked Raft to bear two rolled-back voters, which it can't. The excuses need two old logs, and begin only once commits are seen to be lost. They cover comparisons with the lost map. The checks of answers, and those at each destruction, stay on. | As strict about every promise, and looser about Raft's own invariants |
| T6 | 9750c34d, fdc6dad9 | Each of the four has a twin, `plain_...`, without tokens. Three pass. `plain_gateway_dies` is expected to fail, and is a known issue. The 1,500 connections stay: without them the client raises `MaxConnectionsError` itself, probably since the script's 60 ports leave no room for side ports. More connections put more writes at risk. | Restored |
| T7 | be055e2e | Both demand the wait, its reason and `ebb recover`, and then the same 60 s and read-back. Both pass. Emptied disks prove nothing about a rebooted one. | Replaced by the same rule as T2 |
| T8 | cfb892e2 | See [its own entry](bugs/judge-of-stalls-holds-only-for-its-seed.md). | One of its two tests now holds for 40 seeds. The other is open |
| T9 | 13845521 | `waiting_reader_is_cut_off` still accepted a refusal. It demands again that every counter is 1, and also that every reply is. Three runs and a control pass. | Restored now |
| T10 | 88498798 | `secured_fleet` had become looser still, and excused any library's failed scan. Until the host is switched off, it now excuses only those of node-redis and ioredis, which are a known issue with scripts that are expected to fail. After that a scan may fail, as the manual says. It passed one run with its upgrades left out. | Tightened. The rest of the first demand is in those scripts |
| T11 | 4a386847 | The first case is `growth_leaves_one_address_on_an_old_gateway`, which is expected to fail, and is a known issue. | The case is kept, and the bug is open |

## Tests changed since 5ce1fdd9

A model that had changed none of these read each commit. It ran two of the scripts, on a build of 723df430 and on a release that has their bug. It ran none of the other tests.

| Test | Commit | The change | Verdict |
|---|---|---|---|
| `stock_clients_connect_while_the_coordinators_have_no_quorum` | a303f9dc | It tries only keys whose shard has one coordinator at most. It always asked for just one success from each library, and spent its time on shards that the partition stops. | As strict |
| `write_gets_another_clients_reply` | e5a4a003 | It has three zones, so the far member can't be sidelined. The checks are the same. It still catches the bug: 3 of 5 replies are wrong on 200e88c9, and 0 of 30 today. | As strict |
| `recover_leaves_a_second_quorum` | f464a2fe | It grows from three members, so that the coordinators share a shard. The checks are the same, and it passes. The old setup finds no such shard today, and the new one finds none on 02cd9fd, in two runs. Only the old script shows the bug there. | As strict by reading, but never seen to fail for its bug |
| `one_cancel_refuses_writes_for_15_s` | 909ed70b, 2ecf67c8 | Its body is the same, and it is again expected to fail, as at 5ce1fdd9. The fix ran writes twice, and was taken out. | As strict. The bug is a known issue |
| `generators/hand_overs.py` | c08cfc75, 575ead3f, d29996a4 | It gains a cause and local gateways, and judges writes and scans as before. But it now retries a refused maintenance or retirement for 90 s, whatever the reason, and has 90 s more in all. The new cause runs only with busy clients. | As strict about answers. Looser about refusals |
| The browser tests in `monitoring.rs` | 5afcabbb, baa6c4e1 | They now fail on any error in the page, and check focus, scrolling and selection. They wait for "p99 unknown", which they had demanded at once. The second commit stopped checking that cells fit at 1280 pixels, and accepts any selected text. | Stricter than at 5ce1fdd9. The new check of width was loosened, and holds only at 375 pixels |
| `the_busiest_member_is_near_the_mean_if_no_key_forbids_that` | 89cdc03b, 037d3a4f | The new test's bound for writes went from 1.2 to 1.3, and its counts are four times as large. [One case reaches 1.26](balance-by-cost.md), probably at a local minimum. Nothing shows that 1.2 is out of reach, and all 15 cases of writes get the allowance. | Loosened, for a real miss |
| `noise_in_a_steady_load_does_not_keep_shards_moving` | 037d3a4f | It forbade any return to a set, and any move in the last 5 of 20 reviews. It now allows three moves of a shard, and late moves for 2% of the shards, with 4 seeds in place of 10. | Loosened. The ban on returns was wrong, but the test no longer shows that moves end |
| `the_small_disks_are_left_and_their_folders_go_from_their_own_mounts` | 3fb4f84b | A large disk must hold twice what a small one does, and not three times. The shares are 24 and 8 shards, so the old bound was the expected value. | Wrong before |
| `with_too_few_disks_ebb_waits_until_a_person_accepts_the_loss` | 3fb4f84b | It wipes a shard that isn't only on coordinators, with the same checks. It no longer meets the loss of a shard and a quorum together, which cells brought it to. | As strict for its own case |
| `newcomers_on_one_machine_get_equal_shares_though_their_sources_differ` | c28d669f | It has 250 s in place of 200, since three slow sources need 201 s. The shares are judged as before. | As strict about shares. The growth is really slower |
| `a_few_hung_disks_are_replaced_and_rebuilt_but_one_that_all_share_is_waited_for` | 525fc128 | It picks five disks that hold no whole shard, with the same times. Such a shard couldn't be rebuilt. | As strict |
| `a_member_is_not_blamed_for_the_copies_that_it_receives` | 525fc128 | It has more data, so that the copies outlast the watch, as it asserts. | As strict |
| `trials_grow_rarer_hold_up_no_write_and_end_once_it_is_quick` | 525fc128 | It looks 50 ms later, and demands that the trial still runs then. | As strict, but for those 50 ms |
| `messages_grow_no_faster_than_the_cluster` | 525fc128 | The larger shrink may take one more order for each shard, after rounding down. [An earlier reading](independent-check.md) found such growth to be real. Two sizes can't show that it has "no direction". The total over all three phases still has no allowance. | Loosened, with no figures |
| `a_dead_members_repairs_go_to_many_members_though_an_empty_one_has_taken_its_place` | 525fc128 | The same balance is demanded of the plan after the repairs, and the first plan must say that it awaits them. | As strict about the end, which takes two plans |

None of these changes weakens a check of a lost write or a wrong answer.

## Tests changed up to 72305d66

A third model, which had changed none of these, read them. Runs are of debug builds, at a load of 190 to 290 on 32 cores.

### Made strict again

| Test | Today | Where Ebb misses the old limit |
|---|---|---|
| `the_busiest_member_is_near_the_mean_if_no_key_forbids_that` | 29 of its 30 cases must stay within 1.2 again. The worst of them is 1.18. | One case reaches 1.26. It keeps 1.3, and `the_busiest_of_90_members_is_near_the_mean_under_very_hot_writes` demands 1.2 and is expected to fail. |
| `noise_in_a_steady_load_does_not_keep_shards_moving` | It has 10 seeds again, and up to 15 members may move nothing after 10 reviews. `a_large_clusters_late_moves_come_to_an_end` demands no move in the last 50 of 100 reviews of 54 members. That bound was chosen after the figures were seen. | With 54 or 90 members, 10 of 18 runs moved shards after the 15th review, two or four at a time. The latest was the 44th of 100. `noise_moves_no_shard_of_a_large_cluster_after_15_reviews` is expected to fail. |
| `messages_grow_no_faster_than_the_cluster` | It no longer rounds. The larger shrink must take less than one more order for each shard, which is the most that the first test's rounding could hide. The total may not grow at all. | Nowhere. The first test failed on rounding, as the figures below show. |
| `generators/hand_overs.py` | A refusal fails the run, unless it is of a maintenance while `status` shows a sidelined member. No run met that exception. | The exception is what the manual describes. For its limit of 20 s, see [the trace](fences.md#why-workers-took-over-20-s). |
| `recover_leaves_a_second_quorum` | It creates all ten members at once on 02cd9fd, and there it gave an old value and one `INCR` number twice. Today's build passes. Both setups assert the same state before the fault. | Nowhere. But the newer setup alone can't show the bug: that release broke the trio up in a growth to 5, 6, 7, 8 or 10. |
| The browser's check of width | At 1280 pixels, each cell must be on the screen, or in a box that is and that scrolls. It failed for a page that was made too wide, and for a table that was clipped. | A wide table scrolls by design, so the first check depended on its contents. |
| The power cut in `measures/main_job_through_faults.py` | It let any one leaver stay. That leaver must now be of the dead member's zone, and none may stay if the dead one was leaving. It passed with 15 members. Its heading now admits the `ebb forget`. | Nowhere. |
| `no_client_and_no_restore_writes_a_collection_before_the_finalize` (72305d66) | It is unchanged. It waits out only the refusal that names the finalize, and the counts must be exact, so it is stricter about the old cluster. But the restored one had to take the write at once. | Four of four requests were refused after the command had returned, for about 0.3 s. `finalize_returns_before_gateways_know` is expected to fail. |

A shrink's orders for each shard don't follow the cluster's size:

| Members | 100 | 200 | 300 | 400 | 500 | 600 |
|---|---|---|---|---|---|---|
| Shards of 8 MiB | 7.42 | 8.29 | 8.42 | 8.08 | 7.18 | 8.52 |
| Shards of 64 MiB | 14.04 | 14.06 | | 14.46 | 14.32 | |

### Left as they are

| Test | The change | Verdict |
|---|---|---|
| `deferred_compactions_wait_until_a_tree_is_crowded…` (7965c06a) | Compactions begin at 24 runs and not 36, since [the rule changed](putting-merges-off.md). It still checks both sides of the limit, and now also that nothing is left to read. | As strict |
| `members_that_are_cut_from_the_leader_alone…` (b4d8bb66) | The old one was ignored, and asked for [what caused another bug](bugs/relayed-members-pass-for-sound.md). It demands sessions while the zones are needed, and none afterwards. | As strict, for the new rule |
| `a_coordinators_host_fills_up_and_the_others_carry_on` (26757710) | It takes the log's new reserve away, so that the log still runs out of room. The checks are the same. | As strict |
| `shrink_leaves_hot_keys_cold` (c3af530b) | The script didn't change. It is the member that waits longer. In one run the hot keys took 9 reads, of 500 allowed. The run still failed, since the closing read-back of 600 MiB outlasted its 25 s. | As strict |
| `restart_on_full_disks_stops_reads` (8e2292a1) | It has three rounds for one, and is expected to fail. A twin with 24 members holds the part that was fixed. | Stricter |
| `long_keys_and_long_runs…` (82f9c812) | 99% of its keys are long, where half were, and it has twice as many. We tried 80%, and the index no longer filled, which is that commit's purpose. `a_few_long_keys_stay_out_of_the_index` reads a mixture back. | As strict |
| `cancelled_file_passes_for_a_scale` | It tries the old size before a file is applied, behind a cancelled scale. The manual says that an applied file lifts the guard. | Wrong before |
| `recovery_waits_for_destroyed_members` | It names leavers that have no seat. The checks are the same. | As strict |
| `shrink_with_three_large_tags_never_ends` | It starts from 15 members, to find three separate replica sets. The tags, the target and the checks are the same. | As strict |
| `check_hash_sessions.py` | The key lives 1 s and not 200 ms. It is still read before its deadline, and 300 ms after. | As strict |
| `stock_clients_connect_while_the_coordinators_have_no_quorum` | A hash tag keeps a round's second key on the shard that was chosen. | As strict |
| `forgotten_hosts_get_no_pods`, `forgotten_machine_evicts_its_successor` | The first takes its trio from a real replica set. Both wait for hosts to be ready before they begin. | As strict |
| `live_upgrade_from_the_last_release` | It upgrades to a copy without debug information, which a starved machine hashes in time. The code and the limits are the same. | As strict |
