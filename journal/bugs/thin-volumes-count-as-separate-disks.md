# Thin volumes count as separate disks

**Open. Found by** a review of the journal and the manual, by a model.

**How it shows.** Three hosts have a thin volume of 1 GiB each, in a pool of 280 MiB. A change that needs 300 MiB there is accepted.

**Cause.** Ebb goes by what each file system says of itself, and none shows the pool under it.

**Options.** These were only reasoned about, and none was built.

| Option | Against |
|---|---|
| Follow a loop device to its backing file, through `/sys` | It would pass the script, but real thin volumes are those of LVM, a hypervisor or a storage array. The first needs root, and the others can't be seen from the machine |
| Allocate the room before a change is accepted | `fallocate` reserves blocks in the file system, and not in the pool. Only writing them would, which could fill the pool for its other users |
| Let a person name each host's pool and its size | That is a new feature, and the only one of these that covers every kind |

**Test.** `operator/thin_volumes_count_as_separate_disks.py` is expected to fail.
