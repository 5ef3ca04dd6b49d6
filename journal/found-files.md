# Files that a process finds

## Problem

Ebb synced all that it wrote, and took whatever it found under a real name to be as durable. But `cp`, `mv`, `tar` and `rsync` sync nothing, and the kernel
waits about 30 s. The independent check copied a stopped home to another disk, started it, wrote to it and cut the power. All 256 keys were unreadable, the 128 that the
copy had acknowledged among them. Volumes' identities and manifests, `token` and `recovery` were empty.

[Failed syncs](failed-syncs.md) lists every file that is read back, but asks only what Ebb itself could have left there.

## Options

| Option | Verdict |
|---|---|
| `syncfs` where a stamp says "copy" | Files that are put back one at a time leave the stamp alone, and old homes have none. With every file rewritten under sound stamps, 6,272 of 6,272 keys and the backup were lost |
| `syncfs` at every start | Each member would wait for all others' mirrors, and for any stranger's dirty pages, just when every pod restarts. Not measured |
| Sync only files whose change time is after the stamp's | `chown -R` after a restore moves the stamp's time too, and clocks step back |
| Sync only files with dirty pages (`cachestat`) | Needs Linux 6.5, and pages are clean before the file's length is durable |
| Sync each file in turn | We had guessed that a clean file's sync is free. On ext4 it still flushes the device's cache: 300 clean files took 93 and 326 ms |
| **Sync each file, up to 16 at a time** | The kernel merges flushes that wait together. The same files took 65 and 66 ms, from Python at a load of 166 |

## What syncs what

Each also syncs the folders above it on its disk, and follows links.

| Who | What | If the sync fails or hangs |
|---|---|---|
| A member, for its coordinator too | Its volume but for mirrors, which are synced if they are used. That runs while the log is read, and ends before a copy's stamp is renewed or anything is said | It exits or waits, as for its log. The failed file's pages are dropped, so the next process reads what the device has |
| A controller | The home's own files, its programs, and the store or log | It exits or waits, as it already did for its pid file |
| `ebb up`, on a stopped home | The home's own files and programs | It fails or waits |
| An agent | The same, and its host's folder but for volumes and pods | It warns, or goes on after 2 s with the sync still running, since it must report that disk. That risks a copied identity, and no volume |
| A backup's writer when it opens a folder, and `ebb restore` | The archive | The call fails within 30 s, as any other to the archive |

An archive gains files every second, so past 1,000 of them one `syncfs` takes over. The limit was first 20,000, which a remote folder might never list in 30 s.
The second script also passed once with its archive padded to over 1,500 files.

Nothing syncs a volume until its member starts, since nothing is acknowledged on it. Nor are files covered that are swapped under a running process.

## Cost

Every pod of five members with 64 shards and 100 MiB was deleted seven times a run, on ext4, with debug builds, in alternate runs. A volume had 41 to 67 files and folders.
The machine's load was about 180, so this can show only a large cost, and shows none.

| Longest write stall, median (range) | First run | Second run |
|---|---|---|
| Before | 0.53 s (0.48 to 1.10) | 0.47 s (0.31 to 1.09) |
| After | 0.50 s (0.35 to 1.27) | 0.40 s (0.32 to 1.00) |

Ninety nearly empty members (14 files and folders each) did show a cost, at a load of 180 to 340. Much of it stayed on tmpfs, where a sync is free, so we put it down to starting
16 threads in each. Their number is now the square root of the files', and the difference is within the noise. These are medians of five deletions, with the worst in brackets:

| | Before, two runs | After, two runs |
|---|---|---|
| 16 threads, ext4 | 0.94 s (1.02), 1.01 s (1.25) | 1.14 s (1.39), 1.09 s (1.76) |
| 16 threads, tmpfs | 0.89 s (1.18), 0.84 s (0.98) | 1.00 s (1.23), 0.88 s (1.07) |
| Square root, ext4, with a few unrelated commits | 1.19 s (1.25), 1.08 s (1.20) | 1.17 s (1.55), 0.99 s (1.16) |

It has not been timed by itself on a quiet machine, or under the main job's load.

## Tables that the last process had synced

Under the main job's load, the cost did show. In three restarts of 90 members on a crowded machine, the median member waited 80, 110 and 280 ms for these syncs after its store was open. Their threads took 0.6 to 1.3 s of the
restart's 14 to 17 s of processor time, mostly in flushes of the device. Nearly all of the files are tables.

A running member has synced what it found, and syncs a table before its log names it. So with each stamp it leaves a note in the host's memory, with its folder's inode and time of change. The next process skips the
tables that were last changed before then. That is the option of change times above, without its two faults: `chown -R` doesn't reach the note, and the note has the clock's offset from the uptime, so a step voids it.
A reboot, a copy's stamp or a new disk id also means that everything is synced.

The price is a table that someone swaps under a running member. The next start used to sync it, and now doesn't. The gain is in [the course of a restart](course-of-a-restart.md).

The scripts are `power_cut_just_after_a_copy_starts` and `power_cut_after_files_are_put_back`.
