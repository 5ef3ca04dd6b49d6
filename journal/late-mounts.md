# Disks that are mounted late, and what a restart needs

## The problem

An independent check, by a model, mounted one host's `volumes` 2 s after a reboot. The agent had made empty folders under the bare mount point, and the members stayed on those, since a member noticed a change of folder
only when it wrote. The cluster was down after 45 s with every disk whole. With three zones late, the `ebb recover` that `status` advised lost 36 to 70 of 2,300 keys.

## Options

| Option | Verdict |
|---|---|
| Name the mount in the systemd unit | It helps only those who do so. |
| The agent restarts a pod when its folder changes | It looks every 10 s, and may be dead. `ebb recover` would still count the empty member until the disk comes. |
| The agent never makes a folder again | A disk may come back empty, and that must need no person. |
| **The host remembers that its volumes were on a mount** | Chosen. While the mount point is bare, the agent waits and makes nothing. Its members are then silent, and `ebb recover` refuses to pass over them. Any disk that is mounted there ends the wait. |
| **A member watches its own folder** | Chosen too, for the first boot after an upgrade, mounts at other places, and renames. It sleeps on the kernel's table of mounts, and also looks every 250 ms. |

The watch alone cured the outage, but not a recovery before the mount. With both, the longest stall of a write was 2.7 s with one zone late and 3.3 s with three, of which 2 s is the delay itself.

A first idea was to wait whenever a mount had gone. That would stop a host after a passing bind mount over its own volumes, so the agent waits only if it also finds none.

A member that opened files by their whole paths could still write to the real disk, between the mount and its own exit (`mount_over_a_busy_member.py`). It now makes its volume its
working directory, which stays with the folder, and uses relative paths. That took 20 lines, where `openat` would have changed every module that has a file. Only the check that
the log is still in its place uses the whole path.

## A pod's files

`pod.json` and `launch.json` weren't synced, so a power cut soon after pods were recreated emptied them, and no member started without the orchestrator.

A new pod's files are now written, its process is started, and they are then synced, eight pods at a time. A restarted pod keeps its old record until the new one is durable. These are the times from deleting every pod of 30
members to convergence, as the medians of five, three times in turn. The machine's load was about 90 on 32 cores, and the options can't be told apart in that noise.

| Synced | Syncs before a start | Time, ms |
|---|---|---|
| Never | 0 | 709, 577, 418 |
| Before the start | 5 | 799, 486, 461 |
| **After it** | 0 | 683, 365, 456 |

The last was chosen because a slow disk then can't hold up a restart. It leaves a window as long as those syncs, in which a power cut makes that pod wait for the orchestrator.

The other unsynced files were gone through as well.

| File | Now |
|---|---|
| A joined host's `agent.json` | Synced. `ebb up` writes its own hosts' at each start. |
| A gateway's file that met a full disk | Tried again each second, and not only at the next change |
| `label.spare`, `log.damaged` | Unsynced. One is a spare, and the other is for a person. |
| `take-over`, and the files of `ebb chaos` | Unsynced. The command makes them again. |
| Marks, and the copy of a directory | They are in memory. |
