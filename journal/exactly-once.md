# Making each write count once

## The problem

Stock clients send a write again when its connection closes. With every pod deleted, default redis-py had 29,236 increments
acknowledged and 29,254 stored, and reported no error. A gateway that outlives the pods keeps the connection open, but it then has to
learn the fate of each write that was under way, and give the caller that write's own reply.

The endpoint's proxy already did this with receipts, and they showed what a design for all traffic had to avoid. They were keys with an odd
prefix, so `DBSIZE` counted them and a user could overwrite them. Each write read its receipt from the tree and logged about 40 more bytes.
Replies over 4 KiB were lost. Writes to one key ran one at a time.

## Where to remember

| Option | Verdict |
| --- | --- |
| In the memory of the member or its host | Lost in exactly the failover that needs it, when the next primary is on another host |
| A table beside each tree, fed by the log | The least work for each write. But flushes, recovery, copies, stand-ins and later splits would each need to carry it, and each is a place to lose it |
| One row for each write, deleted once it is answered | Two more rows for each write, and tombstones in every table |
| One row for each session, holding all its open replies | Each write rewrites the others' replies, so a deep pipeline on one key logs the square of its length |
| **Rows that are overwritten: one for each request that is open at once** | Chosen. They go wherever rows go, and a memtable holds one for each busy slot however many writes it takes |

Only the last was built. The others fell on reasoning.

Rows are for a slot and not a shard. A split by slot range then needs no code for them, and a gateway needs no notion of shards. The price is a
row or two for each slot in each flush, and by our estimate about 1 MB of rows, before replication, once every slot has been written.

A row's rank is its slot followed by the *inverse* of its key's hash. No key of a user's has that pair of rank and bytes, so there is no
reserved prefix. The table format is unchanged, and an entry without receipts has its old bytes. Tables leave receipts out of their counts.
Counting them as deletions would have been less code, but the garbage estimate would then have merged a small shard for ever.

The shard picks the cell, not the gateway. Cells are then dense, so a new primary finds them all by reading until one is missing, and the
highest number among them is the session's position. The log carries a session's place in the slot's list, one byte, in place of its 16-byte id.

## Forgetting without clocks

The dangerous case is a late first copy from a session that has been dropped: it looks like a newcomer's first write.

| Option | Verdict |
| --- | --- |
| Expire sessions by age | Rests on clocks |
| Register a session before its first write | A round trip and a log entry for each slot, and a registration can itself arrive late |
| Count evictions, and have each write name the count that it knows | Safe. But once anything has been evicted, a new gateway's first write to each slot is refused, and so is `UNCERTAIN` if its member dies then |
| **Keep the 64 highest sessions, and refuse all below them** | Chosen. The lowest entry only rises, so the list is its own horizon |

A session's rank begins as the time of day, only so that dead processes go first. A gateway that is refused takes a higher rank and goes on.
It says `UNCERTAIN` only for a write that was in doubt at that moment. More than 64 gateways writing to one slot, as `proxy` clients on that many hosts
would, make each other take that extra round trip. The list [has since grown](bugs/hot-key-at-many-gateways.md), and [renews seats cheaply](local-gateways.md#receipts-for-2000-gateways).

## Refusals

A full shard refuses a first copy without logging anything. A repeat is different: its first copy may have run, or may yet once there is room. So
its refusal is stored as its receipt. A conditional write that changes nothing has an entry for the same reason, where it used to cost only a confirming round.

A large reply would stay in its cell until the slot's next write, so `GETDEL` might free no space. A second after a reply of over 1 KiB, or a
pipeline over 16 deep, the gateway sends an empty request that drops the session's cells.

## What it costs

`cargo run --release -p ebb-member --example write_path -- /dev/shm`: a forwarder and three members' cores and real stores in one process, 512
clients, 500,000 writes of 192 B with skewed keys, every message encoded, no sockets. Five alternating runs of each, on a 32-core VM at a load of 50 to 75.

| For each write | Without receipts | With |
| --- | --- | --- |
| Processor time, all four parts | 9.9 to 11.6 µs, median 10.6 | 13.4 to 15.0 µs, median 13.7 |
| Bytes of log, on each replica | 220 | 229 |
| Bytes to each replica's files, flushes and merges included | 388 | 394 |

A reply other than `OK` adds its own length. For scale, a write with its sockets and wake-ups took 100 to 175 µs before there were gateways.

## What went wrong

- **A receipt acknowledged a write that was on two disks.** The simulator found it in 10 of its first 600 seeds with gateways. An epoch of two replicas
  commits what it inherits, a stand-in then starts its log after that, and the repeat finds its receipt. Answering only when all replicas are full would have made every
  failover `UNCERTAIN`. So the short epoch's first entry marks the receipts that it inherits, and only those wait.
- **Copies failed on real disks** as soon as a memtable held a receipt, because the receiver worked out each row's rank from its key. The simulator's store
  clones its tree, so only real processes showed it. A test of the real store now copies receipts.
- We first let a request's age alone end it. A slow bulk load would then have got `UNCERTAIN` while its client was still being answered. The time now runs from the client's last reply.
