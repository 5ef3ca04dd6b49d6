# A new table lands on old bad sectors

Open, in 0.5.0 too. `sector_stays_bad_in_a_last_copy` shows it in about one run of twelve.

## What happens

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

Neither was built.

| Option | Cost |
|---|---|
| Keep a file whose sector stayed bad, so that the sector is never given out again | Its room, unless holes are punched in the rest. It doesn't help with a bad sector that is already free |
| Read each new table back from the device before it counts | One more read of all that is copied, flushed or merged |
