# A hold ended on an earlier reading

Replicas are read back beside the drain, and a reading counts for 30 minutes. So after `--hold 25s`, the proof accepted readings from before the hold. A table that was damaged
meanwhile went unnoticed until the leavers' volumes had gone (`hold_ends_on_an_earlier_reading`). A pause or maintenance that kept a drained leaver did the same. A closed window
doesn't, since it holds only copies.

| Option | Verdict |
|---|---|
| A shorter life for readings | Every long drain would read twice, and a shorter hold would still pass |
| The leader renews an exclusion if the proof comes late | A timer. A slow proof would renew for ever |
| The coordinators renew when their policy is no longer paused | They don't know of holds, and a new meaning for an old command would part two releases' maps |
| **The operator notes the drained leavers that it holds, and has their exclusions renewed before it proves them** | Chosen. The rule for readings is unchanged, and a shrink that nothing holds reads once |

The note is written with the record `drained`, so an operator that is down for the whole hold still finds it. A lost store holds all removals, which notes them again.
A wait for room is left out: reading back puts merges off, which could bring that wait back without end. Before the finalize there are no holds, and a pause renews nothing.
