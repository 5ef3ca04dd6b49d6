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
