# What a backup stores, and who writes it

## Who

The plan was a learner that never joins. A learner is fed by its primary, slows it when it falls behind, and is known to the coordinators. A backup must be none of those.

So the operator pulls. It already outlives every pod's deletion, knows the spec and reaches every member. It keeps no state: each step
is one object, written only if absent, which names all that the members uploaded. That fences an old operator, and makes half-done uploads
mere litter. The coordinators needed no change. The price is that no backup advances without an operator.

The operator asks the store for every log object, and for each piece's last, before it names them. Otherwise a folder that each host has
its own copy of would pass for a backup.

## Rows, not files

Copying tables as they are would cost the least processor time. But they are in a library's private format, carry parity and receipts, and can be read only from a local file.
A backup therefore has rows, in compressed chunks of 1 MiB. Each table is still the unit, known by its checksum, so only new ones go up. The log becomes rows too,
with only the last write of a key in each slice. One reader then serves `verify`, the restore and the export.

Replicas have different files, so a shard's tables come from the member that gave the last ones. A moved shard is uploaded again as far as its new holder's files differ.

Rows only set or delete, so the log may be replayed over tables that are newer than its start. That spares every chunk its indexes, and lets tables be uploaded for hours while the cuts go on.
Two cases break it, and are excluded: log from before a gap, and tables from before a recovery.

An idle cluster rewrites only `head`. A step every 2 s would otherwise be 1.5 million objects in 35 days.

`verify` checks hashes and decodes every row. It doesn't compare them with the live replicas' digests, which would take a replay.

## Keeping the log

The span must survive a failover, a restart of everything, and a shrink that moves all three replicas within one step.

- Every replica keeps the entries after the archive's end, under the cap that a held log already had. Holding the whole log would have made each flush write everything twice, so a flush spills only that tail.
- A note on the volume makes a restart keep them.
- A learner's log begins at its copy. Sending it older entries would have made a slow store slow a failover. Instead any member that has the next entries may upload them. A replica that has moved away stays for up to 30 s,
  and a leaver's proof waits for up to 10 s, unless the store is failing.

With a resize between 5 and 15 members every 1 to 6 s, and two kills or freezes in each, five seeds of a minute each had one span (`backup_through_random_faults`).

## `keep`

A series goes once the next is older than `keep` both by the time of day and by the time for which writers have run. The second can't jump, and stands still while nothing is backed up.

## A wrong guess

A copied home has its original's cluster id, and a higher lineage. I let the higher lineage take the place, since a recovery needs that. So a drill would have ended production's backups.
The later lineage now waits until `head` has been still for 15 s. A copy that starts while its original is down still wins, and the original says so when it returns.

## What testing found

**A store that goes back in time.** The writer reopened the archive only if `head` was ahead of it. With a folder put back to six seconds earlier, it wrote on after the
missing steps. `status` said that the backup was current, and nothing later could be restored until the next tables (`backup_store_goes_back_in_time`). Now any `head` but its own makes it
reopen, and it looks again just before it writes, since a store that hangs and comes back older does so in the middle of a step. Each `head` carries its step's time, so two histories of one length differ.
That costs one small read every 2 s. A store that loses only a step's uploads, or goes back between that look and the two writes after it, still shows only in `verify`. A conditional write of `head` would
close the latter, but folders have none.

**A recovery stopped the backup for 33 s, and once for over 50 s** (`backup_stops_after_a_recovery`). The writer waited 30 s for the member that had been given up. It no longer waits across a recovery. By the code,
a shard with four holders also used up the four rounds before it could count as stranded, which would explain the longer stop. Rounds that rule a member out are now extra.

**A damaged `head` ended the backup for good,** and hid all of its history. `ebb backup create` now writes it again from the last step. The writer doesn't do that unasked: a place that is being emptied
may lose its `head` first, and the backup would go on over tables that are about to go.

**A restore took the spec of its tables,** up to six hours old: 15 members after a shrink to 6, with the `volumeSize` and `tls` of then. Each step now has the spec, for a few hundred bytes.

**An export just after a restore listed a key that had long expired,** with its past deadline, since a shard's first clock record confirms no time. It showed once the machine was quiet enough to restore within a second. A restore now loads such a row as a deletion.

Left as it is: with `keep: 6s`, one of two restores of the earliest instant lost its tables halfway, and named one. A restore only reads the store, so the writer can't know of it.

These held: a full and a read-only folder, a store killed during a restore that was also shrunk and lost every pod, a restore that lost the orchestrator's store halfway, values of 8 MiB, deadlines and `ONCE` through a restore of a restore, and 61 exports
through resizes and deletions of every pod, none of which lacked an acknowledged key or had one twice.
