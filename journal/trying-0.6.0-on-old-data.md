# Trying 0.6.0's conversion, creation, storage and headroom

A model that had written none of these changes followed the manual on real processes, with one or two faults at a time.
It used development builds on a crowded machine, with homes on tmpfs. A "power cut" here kills every process and removes
the marks, so no unsynced write was lost. Each case ran once. No case lost a write or gave a wrong answer, apart from the
writes that one `ebb recover` had to give up.

## What was found

All four are fixed, and each script failed before its fix.

| Script | What happened | Cause and fix |
|---|---|---|
| `waived_headroom_stops_a_rollback` | `headroom: none` was accepted before the finalize. The rollback then left no orchestrator, since 0.5.0 can't open a store with that key. | The manual described a check that wasn't built. `apply` now refuses the key, and so do rollouts, restores and `kubectl`, which go through it. |
| `late_controller_loses_its_endpoint` | A control machine missed the conversion and booted with 0.4.0. It fetched 0.6.0, and its endpoint then stayed closed. If that machine was left running instead, the dead endpoint's last report held up the conversion. | The successor killed the old endpoint and exited, and only agents restart one. It now drains the socket, which holds the old lock and listeners, and starts afresh. |
| `retiring_shrink_needs_no_headroom` | A shrink that was refused for headroom was accepted with `--retire HOST,...`, at 98% with a zone lost. The dry run also gave the present state as 120%. | A shrink passes if it lacks no more than the cluster does anyway. That baseline was planned with the hosts already retiring, so with all ten members on five hosts. It must now also lack no more than the cluster as it stands. |
| `suggested_volumes_cannot_rebuild_a_zone` | A smaller `volumeSize` was refused, and the suggested request needed 103% with a zone lost. | One more member made it no shrink. Any smaller `volumeSize` now is one. |

The first check of `headroom: none` asked only the process's format. The script's control then failed once, just after
`ebb upgrade --finalize` had returned. The likely cause is that the process follows its store a moment later, so the
check now also asks the store. `ebb replace` still asks only the process, so in that moment it may record a choice in the old way.

The manual also had a gap. Start a stopped 0.5.0's control machine with 0.6.0, and its hosts with 0.5.0. The clusters serve, the
hosts don't fetch the new program, and the finalize is refused because an agent "has yet to report". The manual now says to install the program on every machine.

## What held

| Area | Cases |
|---|---|
| Converting one machine | All five earlier programs, in mid-shrink under writes. For 0.4.0 and 0.5.0 there were also users, a revoked token, required TLS and a running backup, which was then verified and restored. The upgrade to 0.5.0 was unfinalized, finalized, rolled back, in its soak, or made by a restart. Some had three controllers, a power cut, or a lost or old store. |
| Unusual states | Paused, stopped and destroyed clusters, a maintenance, a retirement and a rollout. A full disk, on which the command says so and works once there is room. A list that wasn't confirmed, followed by 0.4.0 and a second conversion. |
| Converting several machines | A host was absent, with and without a power cut, or left running 0.4.0. All hosts were left running an unfinalized 0.5.0. A host of 735e710f came late. |
| Going back | A stopped 0.5.0 home ran under 0.6.0 through a shrink, a creation, a split and a power cut, and then under 0.5.0, also after a lost store. On a converted home, 0.4.0 and 0.5.0 start 0.6.0, and earlier programs refuse the store. |
| Creation | Two runs of 30 creations, one before the finalize, each with a power cut 0 to 0.9 s in. Some also had a second cut, a lost or old store, or an absent host. All converged unaided, except where shards waited for the absent host, as the manual says. Six of nine keepers were also stopped just after a request, and restores were cut short. |
| Hashes of rows | Values of 0 to 900,000 bytes, with expiry, `APPEND` and a 4 MiB cache, through two splits, a shrink, a wiped zone, a backup and the deletion of every pod. No alarm came, before or after the finalize, and the replicas always agreed. |
| `DBSIZE` | It was within 5 of about 2,400 to 4,200 acknowledged keys in the three conversions that were compared. Old receipts weren't tried. |
| Headroom | Bad values, `kubectl`, a cancel, and giving up a lost zone. Two clusters on shared hosts shrank in a rollout to a forecast of 87%, lost their worst zone, and rebuilt it with no `OOM`. |
| A choice of replica | It outlasted a power cut, a lost store and the finalize, and the right value won. A later dispute wasn't tried. |
| Tables' labels | Logs and manifests were removed or partly zeroed on one, two or three members. With all gone on all three, after a split and two replacements, `ebb recover` gave back every overwrite and deletion. It lacked 1,174 of the 25,600 keys that were written last. |

A creation that 0.4.0 had begun needed `ebb recover` after a power cut and the conversion. That is the known issue about 0.5.0.

## The tests that were changed

This is a reading of the changes since 7852ecfe. It takes format 1 as gone, and the cases that can't be told apart as outside the fault model.

**Weaker:**

| Test | What is no longer checked |
|---|---|
| The guard `LoneReplicaWaits` | Its successor `SoleVoterWaits` is switched off only for coordinators. Controllers still meet `FoundersFirstDisk`, but nothing shows that this would catch the guard's absence. |
| The simulator's last look before a destruction | If the operator's observation is stale, it uses a roll call, where the orchestrator uses heartbeats. That is better evidence than the product has. The checks at each destruction are the same. |

**Weaker, and since restored** by a model that hadn't changed them. Neither found a bug.

| Test | What it had lost | What it checks now |
|---|---|---|
| `every_entry_that_is_sound_on_any_disk_is_recovered` | It asked more of tables with labels, but no longer lost manifests over tables without. Every upgraded cluster has those. | It is unchanged for tables with labels. Two twins run its seeds in format 2 and across a finalize, and ask what 0.5.0's test asked. They held on 800 seeds each. |
| `a_start_on_a_damaged_log_deletes_no_table_and_writes_over_no_frame` | Its table was written only in format 2. | It also has a table with a label that is sound, repairable or spoiled. The first two must come back to the shard, and the last be set aside. The log must always be set aside unchanged. It fails if a start does that only beside a table that no shard takes. |

The twins' usual 60 seeds still passed when they were made to demand every flushed entry, so those seeds never lose a manifest that matters.
Two more tests therefore remove the manifest files in every damaged run. They held on 600 seeds each. With that demand, the one
in format 2 fails on seeds 958 and 983, as it should.

**As strict, or stricter:**

| Tests | Why |
|---|---|
| The three tests of a seed's old log beside wiped voters, and the two with a partial list | One test each demands the wait with no evidence at all. Two that expected a panic now pass. |
| `..._does_without_one_zone_and_not_two`, `..._members_that_never_listened`, `a_power_loss_at_any_moment_of_the_first_voter_change_is_survived` | The test itself now calls for a new founding, so alone they ask less. `sim/tests/sim/creation.rs` checks that the operator does it. |
| `hosts_still_name_the_voters_...`, `an_emptied_member_still_knows_...`, and the guards for a seed's evidence | They went with the evidence. Their fault schemes still run. |
| `a_creation_that_may_have_missing_volumes_...` | It is kept for an earlier release's creation, and has a twin for this one's. |
| `a_wrong_replica_is_noticed_...` | It expected a panic, and now demands the right row everywhere. It flips memory, as the fault model allows, where it planted a row. |
| `three_disks_that_lack_only_...`, `an_old_store_beside_old_coordinators_...` | They were ignored, and their successors run. Those check only what the fault model promises. |
| Four tests of unsigned records in `forgeries.rs`, and two of going back to 0.4.0 in `upgrades.rs` | No unsigned record counts now, whatever the number of hosts, and `conversion.rs` covers the one exception. No rollback reaches 0.4.0. |
| The packed homes in `cli/tests/upgrade` | Every check is kept, with five more homes, old stores and a second lost store. Three homes were packed again, and have the same kinds of files as before. |
| The scripts with an odd replica | They change its log, since a flip in memory is now noticed. Their checks are the same. The odd member now restarts first. |
| The scripts that open old homes | They only gained `--convert`. |
| The simulated person's choice of a controller's log | It now chooses as the command does. |
| `lagging_host_restores_old_rows`, and three `unfinalized_...` scripts in `regressions/loss` | They were deleted, and needed 0.4.0 beside this release. |

Other changes in these tests only follow new types, addresses or folders.
