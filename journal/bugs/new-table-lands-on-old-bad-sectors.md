# A new table lands on old bad sectors

Fixed. 0.5.0 has it too. `sector_stays_bad_in_a_last_copy` showed it in about one run of twelve, and the three tests in
`storage/tests/storage/bad_sectors.rs` show it every time.

## What happened

A member has sectors that stay unreadable though they are written again, as on a drive with no spare ones. It replaces the
damaged tables with copies from other replicas, and deletes them. The file system then gives their sectors to the next copy.
That copy is checked as it arrives, and isn't read back from the device, so the replica counts as sound until a read or the scrub
fails. Parity repairs one unreadable page in a stripe. If two fall in one stripe, and both other replicas are lost before that is
found, the keys in those pages get errors until `ebb recover` gives them up.

## How we know

The script first failed 2 runs of 18 with 0.6.0, and none of 16 with 0.5.0, so labels, trimming and hashes were suspected.
A copy of the script then asked `filefrag` which bad sectors lay in which table, just before the second loss of two replicas.
The releases ran side by side, on ext4.

| Runs | 0.5.0 | 0.6.0 |
|---|---|---|
| In all | 24 | 24 |
| Some table had a bad sector | 24 | 24 |
| One table had two | 7 | 4 |
| Those were in one stripe | 2 | 2 |
| Failed | 2 | 2 |

The four runs that failed were the four with two in one stripe, such as pages 40 and 152 of a table with 8 stripes. Each lacked 3 or 4 keys
of 1,536. So the first difference between the releases was chance.

## Options

| Option | Verdict |
|---|---|
| Keep every file that has had a read error | Not enough. A tree is replaced whole, so most of its bad sectors are freed without ever being read |
| Read back only copies | Not enough. A flush or a merge gets the same free sectors, and a merge in a last copy deletes the only sound rows |
| Count a copy as sound only after a later reading | It needs a new state in reports and in the map, and still leaves flushes and merges |
| **Read every new table back from the device before it is used** | Chosen. It is one rule, in the two places that make tables |
| **Keep the blocks that fail that reading in a `*.bad` file** | Chosen as well. Without it each new attempt can get the same sectors, and never end |

## The fix

`TableWriter` reads each table past the cache before it hands it out, which covers flushes, merges, mends, salvages, rebuilt
tables and spill files. So does a repair that writes a new file. A receiver reads each part back on a second thread while the next ones arrive, and the copy
ends only when all have passed. After a failure the job is tried again, and a copy fetches only the parts that failed.

The file that failed gets holes everywhere but in its unreadable blocks, and is renamed. That is done only for a file with one name, since
another name may be a table in use. An outage could otherwise fill the disk, so nothing is kept if the identity file can't be read either, if
over 256 blocks fail, or if there are 256 such files. Safety doesn't rest on these files.

It costs one more read of all that is flushed, merged or copied. The main job is [no slower for it](../bytes-of-the-main-job.md#the-reading-wasnt-the-cause).

## What remains

- A sector that goes bad after the reading is found by a read or the scrub, and parity repairs one page in a stripe. Two in one stripe
  while both other replicas are lost is a fault that takes all three replicas, which the fault model leaves out. Ebb no longer gathers old bad sectors into one table itself.
- A drive or a file system that answers a direct read from its own cache can hide a bad sector from the reading.
- The log isn't read back before a write is acknowledged. Each entry is on three disks, and on each in a segment and its mirror, and the log is scrubbed within about half an hour.
- A member whose reads all fail can no longer flush, as on a full disk.
