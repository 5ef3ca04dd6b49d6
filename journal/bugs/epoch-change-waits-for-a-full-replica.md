# An epoch change waited for replicas that had no room

**Found by** a model's independent test of full disks, which saw reads stop once for 31 s and once for 19 s.

**How it showed.** A follower with 3 MiB left had turned a value of 2 MB away, and then a member died or restarted. On real members, reads stopped for 23 s after a death, and for 11 s after a restart of all three.
The director's model tried 126 orders of such faults. In 60 of them reads stopped for 5 s or more, and in 4 for all 70 s that it watched.

**Cause.** A proposed epoch holds reads until all its replicas have its log. One that turned entries away looked like one with a busy disk, which gets 5 s from its primary and 5 s more from the coordinators.
A proposed primary that dropped what it had fetched said nothing. Meanwhile the proposal timed out after 4 s, the next primary began afresh, and each timeout doubled the next.

**Fix.** After 0.6 s without room, a proposed replica reports that it has stalled. The coordinators propose the epoch without it, or with another primary, and it returns as a learner. In the model no order now stops reads for over 4 s.

| Option | Verdict |
|---|---|
| Leave every member with under 64 MiB out of new epochs until it has caught up | Each restart on full disks would cost more epochs, and the logs have little room for those |
| Have the candidate say that it is unfit | `ebb status` takes that for a reason to recover |
| A new message | 0.6.0 can't read it |
| **`Stalled`, from the replica itself** | Chosen. A leader of 0.6.0 ignores that from a follower, and takes a primary for hung |

**Wrong guess.** A script that sent the values just as the disk filled didn't show it, since the store freed enough or the coordinators refused them first. It takes `SET ... XX`, and a program that takes every freed byte.

**Cost.** A replica that would have had room a second later is left out, and needs another epoch to return.

**Tests.** `an_epoch_change_does_not_wait_for_replicas_that_have_no_room_for_the_log`, `outage/full_disks_and_restarts_stop_reads` and `outage/full_follower_and_a_death_stop_reads`.
