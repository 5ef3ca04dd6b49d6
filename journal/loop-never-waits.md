# The event loop doesn't wait for the disk

## The problem

One thread serves all of a member's shards. [Warming](deep-members.md#warming) had other threads read a request's keys first, if a moving average said that reads were cold. Everything else was read on the loop: receipts, scans, old entries
for a replica that is behind, pages for a mend, any key while reads looked warm, and any warmed block that had left the cache again. With reads of 20 ms, a pipeline of 900 commands took over 30 s, in which the loop did nothing but wait.

## Options

Only the last was built.

| Way | Verdict |
| --- | --- |
| Warm receipts and scans too | It stays a guess. A receipt's cells are found one by one, and a small cache loses what was warmed |
| Operations as futures that are suspended | A request must be atomic, so it would have to start again anyway, and the core would need an executor |
| Every read of a table on another thread | Simple, but a block in the kernel's cache would cost two wake-ups, several times what it costs to read |
| **Read what the caches have, and otherwise fail as pending** | Chosen |

## The design

A lookup takes blocks from the process's cache, and from the kernel's if `mincore` says that they are there. `lsm-tree` has no such lookup, so we walk its filter and index ourselves. Any miss or fault leaves the whole question to a reader thread, which uses the library's.

- **Results are held, not cached.** A request holds its results until it has run, so it ends whatever the cache's size. Dropping it calls its reads off.
- **They are never stale.** Each is filed under the files that it came from, and memtables are laid over it when it is used. We first meant to file them by key and void them at each flush, which is one more rule to get wrong.
- **The request goes back to admission**, with those behind it on its slot. Keeping it in the shard was simpler, but nothing would have bounded the replies of thousands that became ready together.
- **The oldest request's reads go first.** One that needs three reads in turn would otherwise queue three times, and under overload none would end.

The simulator now makes real reads fail as pending, where it only delayed a request. That found two faults at once: a line that was listed twice, and a rehearsal that showed an operation some keys and not others.

Looks at files' names for a proof, the notes of suspect tables and the measuring of files to remove have left the loop too. Syncs, manifests and stamps already had threads.
`event_loop_touches_no_file` follows the loop with `strace` through writes, reads, a scan and a shrink.

## Wrong guesses

We first asked the kernel's cache with `RWF_NOWAIT` alone. `abandoned_reads_outlast_an_overload` then gave no answer for 12 s after its clients had gone. Such a read refuses to wait, but the kernel starts it anyway, so every request
queued at the device, past our 16 threads and beyond recall. Hence `mincore`, at one more system call for each block.

Reading the change again showed two more. The sweep of tokens would have got one page for each heartbeat, so it now goes on when the page arrives. And a proof's twenty quick looks would have started 16 threads in every member
of a fleet, so threads now start one after another.

That pipeline's test now passes in 13 s with its setup, on a busy machine, where its last pass took 56 s.

## What a second look found

- **A write starved on a busy slot.** It took up its claim at the slot's fence, went back to wait for its read, and was overtaken again. A value too large for the cache is read anew for each copy, so a `DEL` of 8 MiB got no reply in 21 s
  (`cold_write_starves_on_a_busy_slot`). The claim now stands through that wait, and the slowest of 20 took 0.14 s. Other gateways' writes on the slot wait meanwhile, for the claim's second at most.
- **A pending checksum passed for an unknown one,** which matches any. So a stand-in whose entries were all in files didn't expose a copied primary, and in the test the members never came to rest. That read now waits, and a stream remembers its last checksum.
  Retrying each of the dozen comparisons later was the other way. The simulator's entries are never pending, so it could not have found this.

On ext4, with the kernel's cache emptied five times a second, 36,000 commands of pipelines, transactions, `ONCE` and `WATCH`, and four scans, all matched a model through a shrink and a deletion of every pod.

## What still waits

- A comparison of two logs reads one entry from a file, if it has left memory.
- `ebb recover` sets a replica aside, or rebuilds one from its log, on the loop.
- A member that has missed more than three doublings of a shard flushes it on the loop.
- Lines of the member's own log are written there, to the kernel's cache.
