# Two old coordinators had never been simulated

**How it showed.** Seed 3100674 ended with two coordinators that had applied different entries at one index. Two schemes had overlapped, and left two of five voters on old logs that nothing exposed. The third
holder of entry 36 had lost its log.

**The easy answer was wrong.** Raft can't bear that, so the first thought was to keep the schemes apart. But the fault model allows two old coordinators while most members are up, since the leader checks the map
against what members hold. Only one script had ever tried that check. So it got a scheme, `TwoOldVoters`. The observer then lets Raft lose commits, and stops comparing the old map with what members hold. Its checks of
answers, of each write's survival and of proofs stay on.

| Seeds | What broke | Cause |
| --- | --- | --- |
| 2 of 800 | A deposed primary could win its shard again, under a number that a lost epoch had | A new leader waited for most members only where all replicas had restarted. A replica that was cut off had not, and was the first to register |
| 1 of 800 | A voter kept the lost commits beside a leader that lacked them | Raft never replaces a committed entry |

Now no shard gets an epoch until the leader has met most of the weight. That costs a failover the time in which most members register, and only when the coordinators' leader has changed too. With fewer, no
member would keep its lease anyway. A voter whose commits the leader contradicts joins as a new node.

With the leader's check switched off (`OldMapIsNoticed`), 13 of 100 seeds break a promise.
