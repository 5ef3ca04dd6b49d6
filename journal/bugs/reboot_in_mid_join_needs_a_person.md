# A join that broke off needs a person at the next reboot

**Found by** a review of the [fix of failed joins](failed-join-stops-the-next-boot.md), by a model.

**How it showed.** The second controller answered the call and never caught up. After the first one's next reboot, `ebb up` waited for `--recover-controllers`.

**Cause.** The first is a sole replica by then. Its disk is the same if nobody joined afterwards, and if it is a snapshot from before two others did, which now lead out of its reach.

**Fix,** for a path that loses packets. The call now sends 40 KiB through a small buffer, so it ends only once the newcomer's machine has acknowledged full packets. That needs nothing of the newcomer's release.

A newcomer that dies between the call and its catching up still leaves a sole replica. That waits in both cases, and the command loses nothing in the first. Had the newcomer died a second later, the pair would need the same command at once.

Letting it lead is what the guard `SoleVoterWaits` forbids, and the simulator's controllers break without that. Two other ways were only reasoned about. Going back to a lone store fails once the dropped newcomer calls with its part of the log.
A forced restart by itself would outrank the two that lead, unless every growth from one controller first took a lineage that no number of reboots could reach, and that would outrank a person's later recovery.

**Cost.** The second case is open.

**Tests.** `reboot_in_mid_join_needs_a_person` and `a_newcomer_need_only_listen_but_must_take_data`. `second_controller_dies_in_mid_join` is expected to fail.
