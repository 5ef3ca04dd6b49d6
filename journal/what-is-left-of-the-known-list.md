# What is left of the known list

Release 0.6.0 had a list of known ways to lose data, get a wrong answer or keep a right. The manual excused some, and others were only in this journal. A model's review then called several of the excuses a choice, overstated or not shown.
This entry says where each stands in 0.6.1. It leaves out the limits that are [by design](../docs/security.md).

Most of what was only in the journal was real. Seven cases that nobody had run as scripts showed on real processes when they were first tried for this entry.

| Verdict | Meaning |
|---|---|
| Fixed | The product has changed, and a test shows it |
| Closed | It was tried on real processes, and didn't show |
| Unfixable | A harmful history and a harmless one leave Ebb with the same bytes, or the fix can't exist in that format |
| Attempted | A fix was built or tried, and failed or closed only a part |
| To attempt | Nothing was built. Options that were only weighed on paper count as this |

*Ran* means that the script was run for this entry, on `8a41cc67` or a later development build. A fixed or closed case ran once, and wasn't run on 0.6.0 again.
The machine's load was about 200. *Read* means that the verdict comes from the linked page or another model's test, and that its argument wasn't checked again.

## Lost data

| Case | Verdict | Basis |
|---|---|---|
| Every replica boots from a snapshot, and no witness is left | [Unfixable](bugs/three-snapshots-of-the-last-moment.md) | Read |
| The same beside a member that stays up | Fixed before 0.6.1 | Ran `three_snapshots_beside_a_member_that_stays_up` |
| The same if only a gateway stays up, the machines are back within 2 s, or the write is under 0.1 s old | [Attempted](bugs/three-snapshots-of-the-last-moment.md) for the last two. Nothing was built for the gateway, which needs a new format | Ran. The gateway's case shows on real processes, and the others in the model |
| The last log block is spoilt on all three replicas | [Unfixable](bugs/three-spoilt-last-frames-pass-in-silence.md) | Read |
| For 30 s, that passes for a torn write | [Closed](bugs/flipped-last-frames.md), since the window is about a second | Ran `spoilt_last_frames_are_noticed_after_seconds` |
| Two coordinators go back, and no member that returns noted their last commits | [Unfixable](bugs/two-old-coordinators-after-a-reboot.md) | Read |
| The store and every machine in reach go back to before the present hosts | [Unfixable](bugs/old-store-beside-old-coordinators.md) | Read |
| They go back to before a cluster's first write | [Unfixable](bugs/sole-voter-with-a-partial-list.md) | Read |
| The store and a keeper go back while the other keepers are away, or the store goes back to before its first host | [Unfixable](../docs/guarantees.md#disks-that-go-back-in-time) | Read |
| A machine that was declared off still serves | [Unfixable](../docs/guarantees.md#what-a-person-declares) | Read |
| One `ebb forget` covers a second absence, if no operator ran between | [Attempted](bugs/old-forget-covers-a-second-absence.md). The review couldn't provoke the rest | Read |
| A running machine is cloned, or an original or a disk's snapshot starts beside its copy | [Unfixable](../docs/guarantees.md#clones-and-copies) | Read |
| A bit flips before the first checksum, or in a decision | [Unfixable](rows-in-memory.md#what-isnt-covered) | Read |
| A bit flips in a cached Bloom filter | [Fixed](bugs/flipped-filter-hides-a-key.md) | Ran a unit test |
| Both right replicas fail before a comparison, and all copies come from the odd one | [Attempted](bugs/drain-copies-the-odd-replica.md) | Read |
| `ebb recover` sets aside the tables above a run that a split had trimmed | [Fixed](bugs/recover-loses-tables-above-a-trimmed-run.md), apart from gaps that 0.6.0 left | Ran `recover_loses_tables_above_a_trimmed_run` |
| It can't pass an entry that every log has lost | [Attempted](bugs/hole-beside-damaged-logs.md) | Read |
| It stops at a split or epoch that no manifest has | [Fixed](bugs/lost-split-frame-costs-keys.md) before 0.6.1, but for two reasoned cases | Ran `every_sound_entry_is_recovered_with_no_manifest_file` |
| It sets aside tables above a damaged one | [Attempted](tables-that-name-their-entries.md#an-attempt-at-the-runs-above-a-damaged-table) | Ran |
| It sets aside tables from before the finalize | Unfixable in the old format, which names no entries | Read |
| A chosen replica with a hole takes 1 MiB of rejected rows | [Fixed](bugs/chosen-replica-takes-rejected-rows.md) for the keys that it can read, in `ebb recover` too | Ran `chosen_replica_takes_rejected_rows`, and the store's test for `ebb recover` |
| A proof misses damage from a wait of under 5 s | [Attempted](readings-after-a-wait.md#an-attempt-to-drop-the-5-s) | Ran |
| A cancelled choice stays in force | [Fixed](bugs/cancelled-choice-decides-after-a-forget.md) | Ran `cancelled_choice_decides_after_a_forget` |
| `--recover-controllers` without the best log loses records of the ledger | [Fixed](bugs/one-old-controller-erases-the-ledger.md), once that log's controller rejoins | Ran `recovered_controllers_lose_the_ledger` |
| Three bugs of 0.5.0 stay until its upgrade is finalized | [Unfixable](../docs/upgrades.md#what-waits-for-the-finalize) in the old format | Read |
| A cancel that exited 1 is lost if the store goes back | [Attempted](bugs/unsaved-cancel-is-lost.md) | Read |
| An unsaved request turns up later | [Attempted](record-of-requests.md#a-request-that-turns-up-later) | Ran `unsaved_request_turns_up_later`, which fails |
| An old store drops a retirement that was made after its host had been away | Closed | Ran another model's script, which isn't kept |
| A slow proof's nonce is 31 s old, and its reading 30 minutes | Attempted. [The last check is 3 s old](bugs/slow-proof-is-older-than-3-s.md), and [a wait voids a reading](readings-after-a-wait.md) | Read |
| A disk's own cache hides a bad sector from a proof | Unfixable, since such a disk answers as a sound one does (`proof_reads_the_disks_own_cache`) | Read. Another test saw it |

## Wrong answers

| Case | Verdict | Basis |
|---|---|---|
| A write without `ONCE` runs twice when its gateway dies or freezes | [Attempted](bugs/resend-after-a-gateway-dies.md), twice. Notes in the primary stop it after a kill or a freeze, and in part after a host's loss | Ran `dead_gateway_doubles_a_plain_write`, which fails |
| It runs twice at a living gateway, after a short head | [Fixed](bugs/short-head-is-forgotten.md) | Ran `short_head_is_forgotten_and_runs_twice` |
| The same if a proxy cuts both the head and its resend into many parts | [Attempted](where-a-pipeline-ends.md#how-much-to-remember) | Ran `head_that_is_cut_twice_runs_twice`, which fails |
| It runs twice for [other libraries, or a client that stands still](missed-replies.md#what-is-left), or [a renamed asyncio client with RESP2](bugs/own-library-name-doubles-a-pipeline.md) | To attempt | Read |
| The rest of a refused pipeline runs while its replies are unread | [Fixed](bugs/pipeline-resumes-before-its-refusals-are-read.md) | Ran `pipeline_resumes_before_its_refusals_are_read` |
| The same if the refusals fit in the client's socket | [Attempted](where-a-pipeline-ends.md#refusals-that-fit-in-the-clients-socket) | Ran `short_refused_pipeline_resumes`, which fails |
| Unawaited writes change their order when a gateway dies or restarts | [Unfixable](fences.md#what-no-gateway-can-tell) | Read |
| They do when a gateway closes their connection after a freeze | [Fixed](bugs/close-after-a-freeze-reorders-a-stream.md) if they are resent there. [Attempted](stricter-refusals.md) at another gateway, where a letter closes it | Ran `thawed_gateway_reorders_ioredis_writes`, and `crossing_call_is_resent_at_another_gateway`, which fails |
| They do when a gateway is isolated | [Attempted](stricter-refusals.md). Refusing keeps ioredis at that gateway | Ran `isolated_gateway_reorders_a_write`, which fails |
| They do when a frozen client wakes to a closed connection | To attempt. [Refusing would only put it off](fences.md#what-no-gateway-can-tell) | Read |
| In a hand-over, equal writes swap replies after the fence, or a pipeline's end runs first after a minute | [Attempted](stricter-refusals.md). Longer limits only move it | Ran `resend_outlasts_its_fence` and `late_end_of_a_split_pipeline_runs_first`, which fail |
| Untested libraries' unawaited calls have no promised order in a hand-over | [Attempted](a-port-for-pilots.md#pilots-at-the-main-port) | Ran `unrecognized_ioredis_follows_late`, which passes. No other library was tried |
| A hand-over reorders scripts on keys that `KEYS` doesn't name | [Fixed](bugs/hand-over-reorders-unnamed-keys-of-scripts.md) | Ran. It showed with redis-py and no fault |
| A client that loads a map on a timer overtakes its pilot | [Fixed](a-port-for-pilots.md) for ioredis before 0.6.1 | Ran `redirected_write_is_overtaken` and `equal_calls_swap_replies` |
| A plain write that the network holds up runs after a later one | [Unfixable](bugs/frozen-gateway-runs-an-overtaken-write.md) | Read |
| So does a nameless client's, in a freeze of under 5 s | [Attempted](bugs/brief-freeze-overtakes-a-nameless-write.md). Three fixes pass the script, and each refuses plain nameless clients | Ran. It shows |
| A first `EXEC` lands after its resend got `UNCERTAIN` | [Attempted](bugs/partition-lets-a-refused-exec-land-later.md), and undone, since the fix caused four bugs | Ran. It shows if the first connection stays open |
| `GETDEL` whose reply is lost has deleted a value that nobody gets | Unfixable without `ONCE`, since [the resend looks like a new call](bugs/resend-after-a-gateway-dies.md) | Read |
| `EXEC` runs unwatched behind a proxy that keeps the old connection | [Unfixable](notes-of-watches.md#what-is-left) | Read |
| It does after an orderly close, for a nameless client, after 30 s, or if it only reads | [Attempted](notes-of-watches.md#a-second-look). The stricter rule refused 50 of 50 plain transactions | Read |
| It does after a neighbour's equal refusals, or a minute later from another address | [Attempted](stricter-refusals.md). Each rule closes its case, and shuts plain clients out | Ran `neighbours_equal_retry_spares_a_lost_watch` and `late_watcher_at_a_new_address_runs_exec`, which fail |
| It does if one holder misses the note, and alone outlives the others | [Attempted](notes-of-watches.md#a-third-look) | Ran `lone_holder_that_missed_a_note_runs_exec`, which fails |
| It does if a pipeline is cut between the replies to `WATCH` and `EXEC` | [Fixed](bugs/unnoted-watch-in-a-pipeline-runs-exec.md) | Ran. It showed |
| valkey-glide, and a node-redis that stands still, repeat a scan's keys in a hand-over | [Attempted](what-a-move-leaves-behind.md#scans) | Read |
| ioredis scans nothing, or reorders writes, after its idle connection has ended | [Unfixable](bugs/spare-node-strands-a-new-ioredis.md). It does so at Valkey too | Read |
| `EXAT` keys expire early if every clock in reach is fast | [Unfixable](time-of-day.md#what-is-left) | Read |
| A pause that the clocks don't show reorders writes, ends keys and ages a proof | [Unfixable](../docs/guarantees.md#clocks) | Read |
| `PEXPIRETIME` is early after a failover on slow links | [Attempted](bugs/failover-makes-pexpiretime-early.md). The fix could end keys early | Ran. It shows, by 122 ms |
| Keys live too long after an unlogged step of the clocks and two failures | [Fixed in part](bugs/unlogged-clock-step-lengthens-lives.md), if a second machine returns within 10 s | Ran |
| One `PTTL` was 11 ms low after a crash | Untraced | Ran four crashes, which didn't show it. That is too few to close it |
| Some hand-overs reorder writes until an upgrade from 0.5.0 is finalized | [Unfixable](../docs/upgrades.md#what-waits-for-the-finalize) in the old format | Read |
| An ioredis with `scaleReads` that 0.5.0 has moved lets a read pass a write | [Attempted](bugs/hand-over-reorders-ioredis-replica-reads.md) | Read |
| Asyncio redis-py before 8.1 can run a write twice in a hand-over | [Attempted](stricter-refusals.md#asyncio-redis-py-before-81). One rule refuses plain programs, and the case is too rare to judge the other | Ran. 2 of 1.4 million writes ran twice, and no script shows it steadily |
| go-redis 5 sends pipelines out of order | Unfixable, since the library sends them so | Read, in [the manual](../docs/clients.md#connecting) |
| `DBSIZE` counts receipts of the first release | [Fixed](bugs/dbsize-counts-old-receipts.md) before 0.6.1 | Ran `large_shard_counts_old_receipts` |
| `DBSIZE` is too high for a replica that was rebuilt from labels | [Fixed](bugs/dbsize-counts-rebuilt-runs-twice.md) | Ran the store's test |
| A member whose rows were changed serves them until a comparison, and a repair may copy it | Attempted, [beside copies](comparing-beside-copies.md) and [in repairs](bugs/shrink-doubles-an-odd-replica.md) | Read |

## Rights

| Case | Verdict | Basis |
|---|---|---|
| Cut-off controllers take a revoked token for 5 s | [Attempted](bugs/cut-off-controllers-take-a-revoked-token.md) | Read. Another test couldn't show the rest, since its recovery took over 6 s |
| A copy of a control machine from before its first host takes a revoked token | [Fixed](bugs/revoked-token-makes-another-at-an-early-copy.md) with `--from-copy`. Unfixable without, since it equals a new installation | Ran `revoked_token_makes_another_at_an_early_snapshot` |
| A port that can't reach the orchestrator keeps ended passwords, and a host serves metrics to revoked tokens | [Attempted](bugs/cut-off-host-keeps-ended-rights.md) | Ran `cut_off_host_keeps_ended_rights`, which fails |
| After 10 s, `ebb user` no longer names such a local gateway | [Fixed](bugs/silent-local-gateway-is-not-named.md), but for a shared token after a change of leader | Ran `silent_local_gateway_is_not_named` |
| One wrong clock at the orchestrator's start ends an overlap or revives a token | [Fixed](credentials-and-clocks.md), with [some limits](credentials-and-clocks.md#what-is-left) | Ran `one_wrong_clock_at_a_start_ends_an_overlap` |
| The same beside a late keeper | [Fixed](bugs/tie-of-clocks-ends-credentials.md) | Ran `one_clock_and_a_late_keeper_end_credentials`, which fails on `8a41cc67` and passes on the later build |
| In a rotation, the authority's old key still speaks for awaited machines | [Attempted](bugs/old_key_speaks_for_renewed_machines.md) | Read |
| A token with a selector sees a namesake's history after a step of the clock | [Fixed](bugs/set-back-clock-shows-a-namesakes-history.md) | Ran `set_back_clock_shows_a_namesakes_history` |
| The old shared token takes an absent host's identity | Fixed before 0.6.1 | Ran `shared_token_takes_an_absent_hosts_identity` |
| It adds a host during a conversion, if the store was lost | [Fixed](bugs/lost-store-lets-the-shared-token-add-a-host.md) | Ran `lost_store_lets_the_shared_token_add_a_host` |
| A keeper withholds a record | Unfixable, since [it looks like an old disk](signed-records.md#what-is-left) | Read |
| Unknown tokens aren't audited, and the audit goes with a lost store | [Fixed](bugs/unknown-tokens-are-not-audited.md) for the first. The second is by design, and several controllers guard against it | Ran `unknown_tokens_are_audited_but_once_a_minute` |

## What to try first

1. [Notes of writes in the primary](bugs/resend-after-a-gateway-dies.md), for the likeliest wrong answer. The patch lacks a way to run beside 0.6.0, and tests.
2. [Letters about calls that cross a close](stricter-refusals.md), which are built as a patch too.
