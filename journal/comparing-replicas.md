# Comparing replicas

## The problem

Checksums show that a disk has what was written to it, and the log's chained checksum that every replica took the same entries. Neither sees a bit that flips in a memtable, or a merge that drops a row. A drain could then copy
the wrong replica and destroy the right one, with a sound proof.

## Options

| Option | Against |
| --- | --- |
| A running hash, changed by each write | It needs the old value, so a blind `SET` would read. And it describes the writes, not what the tables now hold |
| Hash a page of rows at a time on the event loop | Each page needs all three replicas at one commit point |
| Compare tables' checksums | Each replica flushes and merges when it likes |
| **An empty entry as a marker. Each store stops its commit there, keeps its tree as it is, and hashes that in a thread** | The kept tables can't be freed meanwhile. That is one shard on a member |

The marker's index goes to the followers in a message ahead of the entry, so no replica has to look inside entries on the write path. One that hears too late says so, and the shard is done again. A commit pays one lookup in a map that is empty until the first comparison.

Each replica drops expired rows in its own merges, so the marker carries the shard's time, and nothing that has expired by then counts. It also carries the shard's end, since a split reaches replicas at different moments. Receipts and tokens count like keys.

The coordinators keep the round and its findings in the map, so both outlast a deletion of every pod. A timer in each member would never fire in a cluster that restarts daily. Only a whole later round clears a finding, since a split may have moved the
difference into another shard. For the same reason a finding holds all removals, and not just that shard's.

Ebb doesn't drop the odd replica by itself. Two that agree may be a copy and its source.

Backups don't use these digests. They hold rows in a format of their own, with checksums, and `verify` needs no cluster. So a backup that was taken from an odd replica passes `verify`.

## Results

`bad_memory_changes_one_replica` changes one byte of a value in a follower's memory. The comparison named that member, its volume stayed through a replacement, and the next round cleared it. A round over 16 small shards on 6 members took about 2 s,
which is the coordinators' 125 ms between shards. Large shards weren't timed. The thread rests three times as long as it works.

A quarter of the simulator's runs compare all the time, under every fault. In 1,200 seeds, none found a difference.
