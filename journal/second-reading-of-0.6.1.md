# A second reading of the tests that changed for 0.6.1

This is a review by a model that wrote none of these changes. It read every edited test between 0.6.0 and 40be5082, and ran none. So the tightenings that it proposes are untried.
No test was deleted without a successor, and no change excuses a lost write.

## Two corrections of new tests

**The simulator's check of limits is weaker than before (40be5082).** The old check was wrong for seed 32836, since a rollout's `--hold 0s` does stand in for the spec's hold. But the new one keeps its memory of
flags while any rollout is open, even one that has no flag. It looks after the request, so a new rollout also revives the flags of a change that ended long ago. Later leavers then aren't held to the spec's hold or window,
and one that was destroyed at once would pass. The smallest tightening is to count only a rollout that has flags: `step_of(NAME).is_some_and(|(rollout, _)| !rollout.limits.is_empty())`.

An earlier commit, 6bcde73e, narrowed the same check's workload, and its authors didn't list that. A scale to the present size no longer comes with a retirement. It should be drawn as before, and count as a change.

**`hold_lasts_through_an_upgrade` is as strict on the hold, and a little stricter.** The hold must now be shown within 60 s, where it had 80, and again 5 s later. The demands on the volumes and on the hold's end are the same.
It now lets `ebb get` and `ebb status` fail during those waits, as they may while the orchestrator restarts.

## The other edits

| Test | Listed by its authors? | As strict? |
|---|---|---|
| `damage_from_before_a_renewed_exclusion_is_found_before_the_proof` | No | Stricter on damage, which must now also be found after 10 s in which nobody asked. **Weaker in time:** the proof had to pass at the first request, after 10 s, and now has 100 requests in 25 s. It also has four members in place of five. Allow 40 requests |
| `the_writes_that_shrink_leave_no_value_larger` | Yes | **Weaker.** It compares sizes by itself, and sees no refusal. The test on a real member has no hash, set or sorted set. Add `hset`, `sadd` and `zadd` to the writes that it must refuse, and a removal from each to those that it must run |
| The two tests of a remembered pipeline | Yes | Yes, for the new rule, but neither mixes long and short parts as the old one did. Add the case of 6000, 6000, 100 and 6000 bytes |
| `an_upgrade_keeps_its_connections_and_its_process_and_a_broken_program_changes_nothing` | Yes | Yes. It waits for the primaries, and has three shards in place of four. That a moving primary caused its one failure is likely, but wasn't shown |
| `no_script_reaches_files_or_bytecode` | Yes | Yes. It demands one exact halt |
| The test of a token's lifetime | Yes | Yes. Its three cases are in `an_agents_count_outlasts_a_jump_and_not_a_boot` |
| The samples of formats | Yes | Yes, for every released field. No sample pins the values of the 15 added ones |
| The harness of the commands' tests | Yes | Yes. The limit that it turns off is new. Scripts keep their 100 ms, so these tests still depend on the processor's speed |
| `growth_moves_data_to_hosts_that_were_safe_to_stop` | Yes | Yes. The maintenance ends only after the reads and writes are judged |
| `growth_makes_old_connections_ask_again` | Yes | Stricter, since it must now pass |
| The alerts' test, the harness of the watches' notes, and the simulator's wire, full disks and fleet | Yes | Yes. No demand changed |
| The fake shard in `core/forwarded.rs` | No | Almost. It no longer panics when a request reads the clock, which the new tests of `TIME` need |
| The store file's two tests, the old homes, and the simulator's read-back and closed sockets | No | Yes. They gained a folder, a home of 0.6.0, and the product's new rules |
| `.ci/run`, `regressions/run` and `scripts/long-checks` | No | Stricter, since they add 0.6.0 |

## Left from 0.6.0

**The shim of Valkey's suite is acceptable, but its excuses are too wide.** Keeping raw replies on between tests mends the shim. Its made-up answers to `CONFIG` and `MEMORY` concern Valkey's encodings and statistics.
Since it swallows errors between tests, a setup can fail unseen, and a test that expects nothing then passes.

Seven patterns match a test's name, such as `COPY basic usage for string`, and so excuse any failure of that test. Others match an error in any test, such as `ran too long`, `collection is too large` and `inside a transaction`.
So a build that halted ordinary scripts would pass. The last excuse, for `expired_keys`, is true, but hides whatever its test checks after that line. An exception that ends a file early can be excused too, and a file needs only one pass.
The smallest tightening is to demand each file's present number of passes.

**The recorded history's longer timeout is as strict.** It went from 1,200 to 1,800 s, as the checks went from 44 to 72. It only ends the whole script, with its judging, and no promise is measured by it.
The longest run took 27 of those 30 minutes.

**The simulator should count a withdrawn proposal (seed 1799780368).** The old check was wrong. A primary may serve a proposal until it hears of the next, and `status` was true at that instant. The patch still demands that the map
named the epoch during the question, that a member really served it, and that three of its replicas ran. By its author's count, it catches the same number of seeds without `MembersConfirmStatus`, 9 of 40.

It is a little wider than its cause. It would also count a primary that begins to serve an old epoch after a later one has become active, when it can commit nothing.
So it should be applied with one more condition: the shard's active epoch is no later than the served one. If the seed then fails, it needs tracing again.

## What we changed afterwards

The review also named new tests that might rest on timing. We changed only tests, and looped them on 32 cores at a load average of about 85, partly confined to two cores.

| Test | What we found | Change |
|---|---|---|
| `a_primary_stops_before_a_follower_and_both_leave_room_to_flush_what_they_took` | **It failed 17 of 334 runs.** We had guessed at slow removals. In fact a sweep logs the uncommitted entries again, and their first segment goes only afterwards | It demands at once that three copies of what was taken fit in what was free, and waits for the old condition. It then passed 730 of 730 runs |
| The floor's other tests | No failure was seen. But a listing could mix two instants, a start removes files in the background, and mirrors go in no fixed order | A size takes two equal listings. The refusal is asked of a disk that surely has no free byte, and the mirrors' removal is awaited |
| The local gateway's two tests that commit a watched transaction | [A new epoch aborts it](bugs/watch-test-meets-a-moving-primary.md), and so does a `WATCH` that failed, whose reply they ignored | They wait for the primaries and for `OK`. An abort fails the test unless an epoch has changed, and one transaction must still run |
| `an_upgrade_to_a_narrower_token_ends_the_connections_of_its_other_users` | Nothing showed that the members knew the new token | Another gateway uses it first |
| `a_stop_during_an_upgrade_is_obeyed` | The signal could come after the upgrade, and then showed nothing | The stand-in sends it as it starts |
| `a_watch_that_dies_with_one_stops_a_transaction_on_its_slot_at_any_other_gateway` | Its one attempt is right. A gateway refuses the first however late it comes, and slow holders get the same refusal | It also checks that the key is unwritten |
| `an_unnamed_key_counts_once_for_a_request` | Its 1,001 scripts shared 100 ms | Two scripts touch the same 501 keys |

Four tightenings are in. The simulator counts only a rollout that has flags, and draws scales to the present size with a retirement again, under which 1,000 seeds of `--limits` held. The proof has 40 requests.
A real member refuses `hset`, `sadd` and `zadd`, and runs a removal from each. A pipeline is remembered across long and short parts.

## What is left

- Scripts keep their 100 ms of processor time in tests that turn the other limits off, and only a change to the product can end that. The tests of cold keys and of `incrbyfloat` use 30 and 8 ms in all, over all their runs and with their setup.
- Slow holders would let the test of a lost watch pass for the wrong reason.
- While a sweep logs uncommitted entries again, a full disk has less free than their flush would take: 1.7 MB for 2.1 MB in the test above. The room returns with the old segment.

## The two proposals, once tried

**Valkey's suite** now has one kind of general excuse: Ebb's refusal of a command that it lacks. Every other names a test and its error, no exception is excused, errors between tests are judged, and each file must keep its number of passes.
Lines that assert a figure of `INFO` are dropped, so the rest of their tests count. With Valkey 9.1.0, 1,138 of 1,432 pass, where 1,126 of 1,428 did.

- The old form failed on this release, unnoticed: `unpack` now halts a script with other words. The test expects those, and the rest of it passes.
- `COPY basic usage for string` had the wrong excuse. An earlier test needs `KEYS` to delete its keys.
- The shim printed beside the suite, and so hid four passes. It now reports through the suite.
- The only swallowed error between tests was `FUNCTION FLUSH`.
- Two tests need `DBSIZE` to be exact at once, and fail now and then. They are named, and not counted.
- One run, at a load of 240, lost primaries in several of its 14 clusters with no fault. We kept no logs, and the next two runs didn't.

**The withdrawn proposal** counts, while no later epoch is active. Seed 1799780368 takes another course on this release, and holds with either check. In its old trace epoch 1 was active while 2 was served, so the added condition lets it pass.
Without `MembersConfirmStatus`, the old check and the new each catch 3 of the first 40 seeds that stress it.

## The tests that changed with the work on slow machines

A model that wrote none of them read each, and accepted all.

| Test | Verdict |
|---|---|
| `with_nowhere_else_to_go_a_full_disk_holds_writes_until_there_is_room` | Stricter. It needs an unacknowledged `DEL`, and the log's line that writes wait |
| `busy_client` | As strict towards Ebb. Nothing tests redis-rs's own reversal any more |
| `two_admins_at_once` | As strict. In 70 random scales and applies, nothing that follows 0.6.0's manual was refused |
| `new_leader_forgets_a_closed_window` | As strict, but it may pass without meeting the old bug if the leaver takes its shards back |
| The model keeps a member's pace over a restart | Too kind for a reboot. The director's 305 tests pass either way |
| The storage's tests of a shared full disk | Stricter overall, but none asserts any more that a small write passes while a large one waits |
| The rig's test of its cgroups | Their exact number is no longer pinned. Each is still checked |

## The tests that changed with the work at the system's limits

Models that wrote none of them read each.

| Test | Verdict |
|---|---|
| The pace's tests of slow gateways and followers | **Less strict, with the rule that they stated.** Two are gone, since a member no longer tells those waits from others. A pace may take 13 heartbeats to return, where it had 4, and now must not return at once |
| The wait of a bystander in `writes_at_the_limits` | **Looser.** After two seeds failed on a crowded machine, it left out the longest wait for a processor of any member, even one that wasn't involved. It should count only the key's replicas. Its check of failovers is stricter, but skipped in a shrink |
| `shrink_doubles_an_odd_replica` | It guards nothing while it is marked as expected to fail. It runs out of its time on a crowded machine |
| The seats of the deduplication | Eight more newcomers, which is the fix's stated cost, and otherwise stricter |
| What a primary recalls of a forgotten session | As strict |
| A reply that changes after its preview | One input is narrower, and a new test has the rest |
| The scripts of the log's rotation, the taken port and the reissued token | As strict or stricter |
| `growth_leaves_clients_on_old_gateways` | Stricter on the arrival, and a little looser on the share, which any of five windows may show |
| The two seals | The timed forms keep their 5 s. CI runs forms that allow 15, which still catch a seal that waits for a shard |
| Valkey's suite | Stricter overall, but **with two new excuses.** That of `Server should actively expire keys incrementally` would pass with no active expiry at all, and should become a longer wait |
| The simulator's withdrawn proposal | Looser, narrowly and rightly |
