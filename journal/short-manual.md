# Keeping the manual short

**Problem.** Each fix had added its corner case to the manual, which grew from 14,900 words at `02cd9fd` to 22,700 at `735e710f` and 25,300 at `200e88c9`
(`wc -w README.md docs/*.md docs/*/*.md`). The step that an on-call engineer needs stood among timers and exceptions that nobody can act on.

| Option | Result |
|---|---|
| Say the same in fewer words | Earlier passes did, and produced sentences that only a reader of the code could follow. |
| Move whole pages out of `docs/` | That lowers the count and helps no reader. |
| **Keep a fact only if it is a promise, or changes what someone does** | Chosen. It took about 2,800 words from 25 pages, and the glossary gained the terms of `status` that it lacked. |

The first pass also dropped four promises, such as that a pause is in force when its command returns. They looked like detail, and were put back.
Two statements were simply out of date: the ledger no longer records a name that the client gives, and the store's figures predated mirrors and reading back.

A second reader then compared the pages with both earlier manuals, and [put back more promises and limits](independent-check.md#the-shortened-manual).

## Details that left the manual

They still hold. Others went to the notes on [the store](storage-engine.md#limits-that-were-accepted), [the gateway](gateway.md#a-gateway-that-is-out-of-memory) and [upgrades](upgrades.md#what-an-upgrade-doesnt-hide).

| Subject | Detail |
|---|---|
| Recovery | A retired member's copy counts while its folder exists: `ebb recover` calls the member back, and it leaves again through the ledger. `--switched-off` doesn't count for a member whose agent reports it running. A restarted quorum skips 10,000 member numbers, and its proofs cover all shards. With too few members, it seats the largest odd number that spans `coordinatorZones`. Files of any disk that was away during a recovery are set aside when its member is removed. |
| Controllers | After a power loss on all their machines, a bare majority waits 10 s for the rest, and then drops them until they run `ebb up`. `--recover-controllers` falls back on `log.before-*` if the recovered controller is lost before others have its log. |
| Lost stores | A keeper's copy of the requests is `records.json`. An empty host is a keeper only while its zone has no live host with members. Zones weigh the same among keepers. A cluster that is restored with its store keeps its name against a newer one. |
| Health | A slow link is tried again after 30 s, and a gateway goes round one while that is four times as quick. A sidelined member keeps its seat and counts toward the size. While one is recalled, or half way to being sidelined, the cluster isn't converged and no config is rolled out. |
| Config | A config has worked once every member has run it for 1 s, or 5 s after an exit on it. A member that tests the earlier config must live two to three times as long as it did. |
| Operator | Its pod also moves if it is deleted by name or takes 2 s to start, and its time limits double with each move in a row. Among otherwise equal leavers it prefers those that aren't coordinators and have little data. It waits for coordinators that have only just gone down, so a mass restart moves no seat. |
| Requests | A request is refused if it needs a host whose disk has failed. A fleet's shrink leaves each zone a member, unless `--zones` empties it. A value that a scale replaced stays guarded against `apply` until a file gives that key a new one. |
| Rollouts | A cluster that is left out keeps its place until its change is undone, or it has been in trouble for 30 s. |
| Maintenance | A node with no member lists its gateway as a pod, so that `kubectl drain` waits for its clients. |
| Backups | Only time in which the backup ran counts toward `keep`, so no wrong clock hurries a removal. A replica that is short of room keeps no writes for the backup after 30 s. `verify` goes on failing while an older time needs the damaged object. A later `backup create` takes the place of a running one. |
| Copies | A machine runs at least one copy for every ten of its members. A copy also starts again if a full source merges deleted keys away. |
| Hosts | A member's log takes up to about 100 MiB, and its mirror nearly as much, until the disk runs low. Removed members' marks stay in `/dev/shm` until a reboot. A gateway whose `clients.pem` is wrong logs that, and keeps the last good one. |
