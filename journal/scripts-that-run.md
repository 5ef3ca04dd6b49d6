# Which regression scripts run, and where

**The problem.** At 0.5.0 there were 910 scripts, and CI ran 50, none of them about security. Nobody ran the rest as a
habit, so a redesign could bring an old loss back unseen. All ran on tmpfs, where a sync does nothing. An expected failure
that passed looked like any other. No test in CI met a real earlier release: CI upgraded only to a patched copy of itself.

## Scripts for 0.4.0

0.6.0 [never runs beside 0.4.0](converting-old-homes.md). Of the scripts that used that release, these were deleted.

| Deleted | Why |
|---|---|
| `unfinalized_member_frees_the_last_sound_copy`, `unfinalized_old_coordinators_outrun_late_members`, `unfinalized_recovery_has_no_checksum`, `unfinalized_zone_drops_at_the_proof` | Each ran another script in format 1, where that script's fix was off, and was expected to fail. The fixes are now always on, and the four other scripts stay. |
| `support/unfinalized.py` | Only those four used it. |
| `unfinalized_laptop_deposes_the_original` | Controllers believed the shared token's word on a lineage only in format 1. `laptop_of_a_trial_deposes_the_original` stays. |
| `lagging_host_restores_old_rows` | It tested the refusal of a restore beside a host of 0.4.0, which is gone. `upgrade_by_restart_restores_old_rows` still restores beside a host of the last release. |

The plan was to delete 26. But most of those state a promise about any upgrade, such as that a rollback forgets no lost token,
and needed no change to try it with 0.5.0. They are the only scripts in which two real releases meet, so they stay.
`hand_over_between_releases` became stricter: it had let ioredis be refused. Three scripts guard what an old release
stored, and now open that with `--convert`: `dbsize_counts_old_receipts`, `upgrade_brings_destroyed_members_back` and
`old_program_spoils_upgraded_logs`.
