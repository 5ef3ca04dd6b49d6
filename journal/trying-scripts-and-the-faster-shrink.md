# Trying scripts, collections and the faster shrink

**The problem.** Scripts, collections and several shortcuts in the proof came in together, each tested only by its author.
[The independent check](independent-check.md) knew none of them.

I am a language model that wrote none of this code. I listed what the manual promises, tried it on real processes, and read
the storage changes for a way to fool a proof. The program was a debug build of 723df430, with clusters of at most 10 members, on one
crowded machine. So this says nothing about speed, or about later commits.

**I found no loss, wrong answer or leak.**

## The promises, and what held

| Promise | How it was tried | Script in `regressions/` |
|---|---|---|
| Scripts and transactions on collections are atomic, linearizable and count once. A refused one never runs. A local gateway gives no stale read | 9 clients, 6 of them at local gateways, through 13 faults and a shrink from 10 to 6 with every pod deleted | `generators/scripts_through_faults` |
| A backup and an export are each one instant | Both taken under that load | The same |
| A script past a limit leaves nothing, and crashes no member | 12 such scripts in `MULTI`, and 27 odd ones, at both kinds of gateway | `wrong/scripts_keep_to_their_limits` |
| A read-only user can't write | 11 commands: plain, in a script, under `ONCE` and in `MULTI` | The same |
| A field expires no earlier than its deadline, and stays gone | Every pod deleted before and after | The same |
| Contents and deadlines follow the data | Each zone cut off, a split, a shrink, a cold start, a restore and three imports. No deadline moved by a millisecond | `wrong/collections_keep_their_deadlines` |
| A full cluster drops a script that adds data, and runs one that deletes | A volume of 256 MiB, filled | The same |
| Nothing new is written before the finalize | The real 0.5.0, upgraded in one shrink and rolled back in another. It then read 12,000 keys of up to 4 KB, half of them written by the new release, and restored the backup | `generators/rollback_in_mid_shrink` |
| A proof finds damage in the log's last segment | An early, a middle and the newest value, in proofs about a second apart, and one during a hold | `loss/proof_stops_short_of_the_logs_end` |
| A host's metrics take only the tokens that the orchestrator's do | 10 kinds of token at 3 hosts, also with the orchestrator frozen and a gateway restarted | `security/metrics_bundles_and_backups_keep_secrets` |
| A bundle has no secret, key or value | Marked keys, fields, values and scripts' errors, sought in the bundle, the metrics and a viewer's commands | The same |
| `--with-users` brings back no removed user or old password. `ebb up --foreground` restarts everything | A restore to a time before both changes, and every process killed | The same |
| An empty machine with a forgotten name doesn't void the forget | Its agent restarts while the operator is frozen. On 64d8845b this fails, with 10 of 16 shards waiting | `outage/empty_successor_restarts_before_the_operator_acts` |

The 13 faults kill, freeze, wipe or cut off members, zones and gateways, and two of them cut the power. Seed 3 gave 28,264
answers and 7 uncertain ones. Seed 2 ran on an author's build from a few commits away, and gave 27,461 and 10.

`generators/promises` held 44 of 44 older promises, over 271,586 requests, 28 random faults and 30 removals. The authors'
scripts for relayed sessions and for readings after a hold passed too. `restart_on_full_disks_stops_reads` failed, as the
known issues say.

## Reading the storage changes

- **Tables that a start doesn't sync.** The note can cover a table that was written and never synced. But no log names such
  a table, and the one path that takes it back, after damage to the log, syncs everything first. A file that is put in place
  gets a later time of change.
- **One reading of the last segment.** Its start is reused only if it was read after every exclusion and after the last I/O
  error. That is the suspicion which the proof's script tries.
- **A reading under way** serves only requests from before it began.
- **Fresh readings after a pause or maintenance** need the finalize. The upgrade's manual didn't say so, and now does.

## What misled me

- I expected a plain `string.find` of 2 MB in 4 MB to meet the time limit. It takes 20 ms.
- I froze one zone of three and waited for writes, which rightly never came.

## Not tried

Several machines, real reboots, clock jumps, stock libraries that send scripts, damage to a copy while it arrives, and enough
data for merges to be put off. The check of order was shown to notice a planted stale answer. The other new checks, apart
from the last row's, were never seen to fail on a broken build.
