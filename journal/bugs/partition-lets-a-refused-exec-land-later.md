# A partition lets a refused `EXEC` land later (open)

**Found by** a model's test of what [an earlier fix](resent-exec-lands-later.md) had left by reasoning.

**How it shows.** A watcher's gateway is cut off just before its `EXEC`. The watcher resends the transaction at another gateway and gets `UNCERTAIN`, and its next write gets `OK`. The partition heals, TCP delivers the first try, and it runs.
That happened in two runs of two, with a client on raw sockets that keeps its first connection open. If the client closes that connection, the first try didn't run, in two runs. Nor did it after a reset. No stock library has been seen to do this.

**Cause,** from the code. The second gateway counts a silent gateway's watch as lost, and waits 3.5 s for any copy that is under way. But the silent gateway keeps the watch, and starts the transaction whenever that arrives.

**A fix that was undone.** A gateway that found itself cut off from the coordinators failed its open watches. That passed the script. But any outage of the members cuts a gateway off too, and the rest of the code
takes a failed watch for one whose client has had an error. Four new bugs followed, all with stock libraries:

| Script | What happened | Found by |
|---|---|---|
| `failed_watch_spoils_a_pooled_connection` | A pool's next caller was aborted, since the failure had no slot | A run of all scripts |
| `second_watch_fails_in_a_members_outage` | 12 of 12 transactions that began in an outage of 2 s were aborted | The same |
| `abort_after_an_outage_is_resent_unwatched` | An `EXEC` that the gateway aborts by itself leaves no digest, so its resend ran unwatched | A model's independent test |
| `upgrade_forgets_a_watch_that_an_outage_failed` | A successor noted no watch without a slot, so `EXEC` ran unwatched after a restart | The same |

We mended the first two, by failing a watch only once it has had its `OK` or more has come behind it. [The patch](../../experiments/attempts/failing-open-watches.patch) has that form, and still has the causes of the other two.
It also misses a gateway that hears the coordinators while a firewall blocks its own ports: there the first try still ran after the later write. The new bugs overwrite confirmed writes, and the old one needs a client that no library is, so we undid the fix.

| Other option | Verdict |
|---|---|
| Before it answers, the second gateway has the shard's primary end that slot's watches | Not built. It would close every case, but needs a new message, and aborts the neighbours' watches too |
| An author asks its holders before the `EXEC` of a watch that is over 3.5 s old, and the second gateway tells them of its refusal | Not built. It needs two new messages |
| Spoil a watch's states, and keep its slot and keys, so that the shard aborts it | Not built. It would avoid the last two bugs, and still miss the firewall |

**Tests.** `partition_lets_a_refused_exec_land_later` and `blocked_gateway_lets_a_refused_exec_land_later`, which are expected to fail.
