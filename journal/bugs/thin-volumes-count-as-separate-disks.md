# Thin volumes count as separate disks

**Open. Found by** a review of the journal and the manual, by a model.

**How it shows.** Three hosts have a thin volume of 1 GiB each, in a pool of 280 MiB. A change that needs 300 MiB there is accepted.

**Cause.** Ebb goes by what each file system says of itself, and none shows the pool under it.

**Options.** The first was built, and the others were only weighed.

| Option | Against |
|---|---|
| Follow a loop device to its backing file, through `/sys` | It passes the script, but real thin volumes are those of LVM, a hypervisor or a storage array. The first needs root, and the others can't be seen from the machine |
| Allocate the room before a change is accepted | `fallocate` reserves blocks in the file system, and not in the pool. Only writing them would, which could fill the pool for its other users |
| Let a person name each host's pool and its size | That is a new feature, and the only one of these that covers every kind |

**The attempt** is [`thin-volumes-on-loop-devices.patch`](../../experiments/attempts/thin-volumes-on-loop-devices.patch), which `EBB_THIN=1` turns on. Volumes whose loop devices have sparse files on one file system count as one disk,
with no more free than that has. The script and its control both passed, in one run each: the dry run exits with 3.

It wasn't kept. It helps only loop devices, so the script would pass while every thin volume in real use still had the bug. It is also wrong for a volume that has been used: blocks that it has freed stay in
its sparse file, so it would be called full with room inside. And volumes that count as one disk would all be judged by each one's own free space.

**Test.** `operator/thin_volumes_count_as_separate_disks.py` is expected to fail.
