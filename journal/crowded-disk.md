# Keeping the control plane going on a crowded disk

**Problem.** Forty clusters of 90 survived the deletion of every pod with their volumes in memory, but not on a disk that they shared with
other work. A request to the orchestrator timed out, and its sync was seen waiting in the kernel's writeback throttle. In runs that did finish, some agents
noted a pod's start up to 10 s late. The control plane writes little, but it waited for the disk in places where everyone waited for it.

| Who waited | Options | Chosen, and why |
| --- | --- | --- |
| The orchestrator's one thread both decided and synced, so reports and dry runs queued behind a sync | A longer timeout; a disk of its own; two threads | **Two threads.** The core goes on, and a reply that promises something waits for its sync. A timeout hides the stall, and a default can't ask for a second disk |
| The store's sync. The kernel throttles cached pages one scattered page at a time, and deleting 3,600 pods dirties hundreds | An append-only log in place of redb; direct writes under redb | **Direct writes**, from up to 16 threads. The file's format stays. The price is a 32 MiB cache, since the kernel keeps no copy |
| The agent's only thread, replacing a cluster's directory file. ext4 writes a file out at its rename, even with no sync | Move the write to another thread; also publish a copy in memory | **Both.** A thread alone frees the agent, but restarted members would still wait for the file to find each other. The one on disk is for after a reboot |
| A coordinators' leader whose disk trailed for 2 s handed over to one as slow, which left a cluster leaderless for 7 s | Never hand over; a longer fixed limit; a limit that follows the followers' disks | **2 s plus 20 times the last commit's time**, up to 15 s. One hung disk among quick ones is still left after about 2 s |

Only the chosen options were built; the others were weighed on paper.

## Measured

`ebb measure fleet` on ext4, one run each, with other work on the 32 cores. The runs differ by all the changes here and in
[overload.md](overload.md#further-changes), so each one's share isn't known.

| | Deletion until the last pod starts | Until every shard takes writes | All 40 shrunk |
| --- | --- | --- | --- |
| Before (`9df5501`) | | A request to the orchestrator timed out, and the run ended 48 s after the deletion | No |
| After (`49732be`) | 5.3 s | 14.8 s | 48 s |
| After, with four more writers putting 1.9 GB/s on the same disk | 9.2 s | 30.7 s | 85 s |

In the last run, removing the benchmark's own home took over 2 minutes, so the disk was as crowded as intended.
