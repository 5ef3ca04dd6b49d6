# Digests in backups

A piece came from one replica, and had only checksums of what that replica sent. So bad memory or a bad merge reached the backup, and `verify` passed it.

Only the last of these options was built.

| Option | Against |
|---|---|
| Store the daily comparison's digests | They are of another entry than any piece |
| Start a comparison for each piece | A store has one marker for each shard, so the two would cancel each other |
| Hash at a cut | Followers would have to take their trees during the hold, which clients wait for |
| **Two replicas take their trees, one after the other. The first adds its log up to the second's entry** | Both read the whole shard |

If they disagree, an event says so, and the next attempt takes another pair. A digest has a sum for each slot, so a new shard of any size can check its part.
It follows the piece's list of tables, where release 0.4.0 doesn't look.

A restore checks a shard's tables before it loads them. Checking the loaded tree would save a download, but keys that have expired since are never loaded, and deadlines change.

## Costs

None of these was timed.

- For each snapshot, two replicas read every row, with rests as long as the work. Shared tables used to cost no read.
- A restore downloads the tables twice, and `verify` reads a shared table once for each snapshot.
- No snapshot is finished while a shard lacks two sound replicas that agree. Cuts go on from the one before.
- The first snapshot after an upgrade is finalized shares no table.

The log has no digest. Its entries have the checksum that all replicas share, up to the moment when a member turns them into rows.
