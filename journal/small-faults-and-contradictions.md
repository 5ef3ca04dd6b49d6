# Small faults of the operator, and contradictions in the manual

Models that read the journal and the manual at 200e88c9 listed these. Most had only been reasoned. Each that is called open has a line in the README, and a test that was seen to fail.

## Faults

| | What | Outcome |
|---|---|---|
| A5.5 | Needless `UNCERTAIN` in slots whose receipts were given up, or beside a gateway whose clock is far ahead | Open. [Ending the mark would rest on clocks](bugs/given-up-receipt-runs-twice.md), and could double a write. `long_after_its_restart_a_list_...`, `a_gateway_whose_clock_is_far_ahead_...` |
| A5.6 | `bytesMoved` goes back with a lost store | Open: from 1,074,741 to 0. The keepers' record would need the operation's starting count, which wasn't tried. `bytes_moved_goes_back_with_a_lost_store` |
| A5.7 | An accepted slow config is held again | It doesn't happen with a lost store. It did with an old one, and is [fixed](bugs/old-store-holds-an-accepted-config.md). |
| M4.12 | A destroyed cluster that is put back doesn't start | Open, if a host with only its successor rejoins first. `a_restored_cluster_runs_though_...`. [The marks of a host that was away](bugs/mark-of-a-later-epoch.md) are true evidence of lost writes, so that wait is right. |
| M5.6 | A mended member is replaced | [Fixed](bugs/member-mended-in-a-pause-is-replaced.md). |
| M5.7 | A change is accepted for room that isn't there | Open. A file system [doesn't show the pool under it](bugs/thin-volumes-count-as-separate-disks.md). `thin_volumes_count_as_separate_disks`. ZFS quotas and two users' installations were not run. |
| M5.8 | An old store drops the retirement of an empty host that was away | It doesn't happen. `a_store_from_before_a_lost_one_takes_the_later_request_about_an_empty_host` now has that order. |
| M5.9 | A replica counts as no copy while it applies a spilled log | Open, and errs on the safe side. `a_replica_with_a_spilled_log_counts_as_a_copy_from_the_start` |
| M5.10 | JSON tools round epochs | They now get [an exact field](bugs/json-tools-round-epochs.md). |
| D5.2 | A rolling maintenance takes a host for done before a late reboot | Open without `--reboots`. [The histories are the same](safe-to-stop.md), and to wait or refuse would break documented commands that don't reboot. `rolling_maintenance_misses_a_late_reboot` |
| D5.5 | A cluster is `converged` while a retired host's gateway takes writes | Open. To the orchestrator, a host that is cut off from it alone looks dead, and [a dead one's retirement must end](hand-over.md#the-seal). Members could report the gateways that they hear, which needs a new message and wasn't tried. `converged_beside_an_unsealed_gateway` also shows that `status` warns, and that the host isn't safe to stop. |
| D5.6 | A wrong clock sticks | [Fixed](bugs/wrong-clock-outlives-its-controller.md). |
| D5.8 | A slow zone passes for a distant one | Open. `a_zone_that_turns_slow_while_every_pod_restarts_is_sidelined` |
| D5.9 | Events and forecasts miss things | Open: 6 of 10 quick restarts left no event, and [a fix was tried](bugs/brief-state-leaves-no-event.md). `brief_state_leaves_no_event`. The forecast of room now counts new logs, and its remainder is `largest_admitted_growth_refuses_writes`. [A dry run's short estimate](reading-back.md) is shown, in its arithmetic only, by `a_dry_run_allows_for_a_disk_whose_reads_and_writes_share_a_limit`. |
| D5.10 | A member's number is used twice | It doesn't happen with an old store: `an_old_store_does_not_reuse_the_number_of_an_empty_volume_on_a_host_that_stays_away`. The keepers hold the last number, and the simulator's check no longer has an exception for recoveries. |

## Contradictions

Words may be narrowed only where no fix is possible, or where the design always had the exception. Each was judged by reading today's manual.

| | Subject | How it is settled |
|---|---|---|
| X1 | Whose name is recorded | The token's. The stale limit is gone. |
| X2 | `proxy` commands across slots | Narrowed rightly. No transaction ever spanned slots. |
| X3 | Unlisted wrong answers | The README lists all three. |
| X4 | One slow link | The stale limit is gone. |
| X5 | `kubectl cordon` exits 0 when unsaved | [Fixed in part](bugs/unsaved-cordon-exits-0.md), through the read that comes first. |
| X6 | A dead machine after a power cut | It needs a person. The changelog says that this replaces 0.4.0's rule. |
| X7 | The coordinators' zones | Both say "whenever it takes writes". A quorum always began as one. |
| X8 | A proof's age | [The product changed](bugs/slow-proof-is-older-than-3-s.md): the last check is within 3 s. The guarantee states that the logged number may be older. |
| X9 | Early expiry | "Never early" stands, and `all_clocks_boot_fast` is a known issue. |
| X10 | A pipeline's order | "Through any outage" stands. Dead and frozen gateways are known issues. |
| X11 | Deleting every pod | Narrowed rightly. A client that times out resends, so a wait beyond its timeout would double writes. |
| X12 | Refusals for health | Narrowed rightly. A request that needs a failed disk is impossible, and promise 4 refuses it. |
| X13 | "A drain always ends" | Narrowed rightly, since it spoke of the pace. Promise 5 stands, and the stalls are known issues. |
| X14 | Backups of files after a reboot | Not settled by its link to the exceptions. Files from a snapshot have its bytes, but [a fix for backups from before 0.4.0](stamps.md) was only reasoned about. The statement stands, and the case is now a known issue. It has no test. |
| X15 | Two rows for lost zones | "The last decides" only orders rows that were always there. |
| X16 | Releases | The changelog has 0.4.0, with `recovery` under it. |
