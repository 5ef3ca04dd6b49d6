# A store knows that it is a copy

## The problem

`ebb up --from-copy` disowned backups itself, by a request for each cluster that it saw. Three rounds of tests each found a trial that it missed. The command may end before there is a leader,
it sees only one of several control machines, and hosts bring clusters after it has ended.

## The rule

1. The command writes a note in the home before it starts a controller.
2. A new leader asks the others for their notes before it hears a host or the operator. If there is one, and no majority is without one, it gives the store a new random id.
3. A cluster whose rights don't bear that id is disowned, whenever it turns up. The id is a field beside the operator's lease, since release 0.4.0 couldn't open a store with a new kind of entry.
4. The exception is for a home whose stamp forced the flag. A cluster keeps its rights if a joining host runs a member with the pod, pid and start time that the copied store has.

The evidence for the exception is kept only in memory. After one join the store has the trial's own pids, so a restart in between must count against the cluster.

The first version always awaited most controllers' answers. But a controller that was added and never started doesn't vote, so a leader may have no such majority, and no host could have joined.
With no note in sight, it now awaits only those that it hears.

## Options that were set aside

None was built.

| Option | Why not |
|---|---|
| Only the leader's own note counts | If one of three machines starts without the flag, the election decides. |
| Any note counts | One controller that is put back would stop every backup. |
| A flag in place of the id | A production that was once moved has the flag already, so its trials would pass. |
| Members that run when their host joins are originals | A trial's agents may start before its controller. |
| The exception also without a stamp | A snapshot that was first started without the flag knows its own members. |

## Before an upgrade is finalized

Release 0.4.0 neither writes nor reads the note. So by reading, a snapshot can still write to its original's place if that release's `ebb up` starts it, or its controller leads first.
A copy of files that was made in mid-upgrade was tried, and wrote nothing, since its recovery disowns the places too.

## What can't be told apart

The control machine is put back from files, and every member has restarted since they were copied. The storage machines are production's in one history, and snapshots of their blocks in the other.
Every byte and message is the same. Ebb stops the backup in both and says so, since that is mended by one command.
