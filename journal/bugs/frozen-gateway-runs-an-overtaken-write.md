# A frozen gateway ran a write that a later one had overtaken

**Found by** a review of the design, by a model.

**How it showed.** A client sent `SET key 1` to a frozen gateway, kept that connection open, and sent `SET key 2` to the gateway that the map then named. The first woke and ran its write, which left 1.
The client was a script on raw sockets. No stock library has been seen to do this.

**Cause.** A waking gateway refused old requests only from closed connections, and from libraries that time out.

**Fix.** A connection that is older than a freeze of 5 s starts nothing more. Its next request on keys begins a dismissal: all is refused until the client has been silent for 750 ms, and then the connection ends.

| Option | Result |
| --- | --- |
| Refuse what has lain in a socket for over 2 s | The first fix. Writes that arrived 0.2 s and 10 s after the thaw still ran. So would those that had been read before the freeze |
| Close every old connection at the thaw | It passed the script. But a library resends what has no reply, behind its later writes |
| Refuse one pipeline, and keep the connection | On paper. A second late packet looks like a new pipeline |
| **Refuse the next pipeline, whenever it comes, and then close** | Kept. Both histories get the same error, which is true in both |

A late write has other ways in, and each is closed:

- **It had been read.** The forwarder would have sent it, or another copy of it, for up to 30 s. It now sends nothing that was open at the thaw. A write in doubt still takes the answer that lies in its link.
- **Its connection waited in the listen queue.** The kernel dates that: on a new socket, the time since the last send is the time since the handshake. The thread that accepts decides, since an idle thread sleeps without limit and can't know of a freeze.
- **Its connection moves to a successor.** The snapshot has the mark, and the machine's uptime when the connection was last served, which covers a freeze of either process on the way. A rollback to 0.5.0 drops the mark.
- **Its user is `proxy`.** That was exempt, and no longer is.

**A wrong guess.** Five seconds was taken to be when the others give a gateway up. But members leave it out of the maps 3 s after its last check-in, which is 2 to 3 s into a freeze, and no barrier waited for a gateway that was out.
With the script's pause of 6 s removed, all three keys ended with the earlier value.

| Option | Verdict |
| --- | --- |
| Count 2 s as a freeze | On paper. A thread that sleeps for a second can't tell that from a stall of 1 s, and a crowded machine would end every connection |
| **Have barriers wait for a silent gateway for 3 s after the ranking drops it** | Kept. It has then had its 5 s. One that refuses a connection is dead, and isn't waited for. An introduction likewise counts for 7 s |

**Cost.** Each old connection gets one error, 750 ms late, and a busy stream up to 5 s of them. A thread with clients or listeners wakes once a second. After a machine's death, a library that doesn't await its calls waits up to 3 s longer at the next gateway.

**What is left.** A request that the network holds up while its gateway runs, or whose connection is only completed after the thaw, has the bytes and times of a client that meant that order.
Nameless clients and pools pass no barriers, since they await their replies. One that doesn't can be overtaken in a freeze of under 5 s, as it can with no freeze.

**Tests.** The script of this name, `late_packet_runs_an_overtaken_write`, `brief_freeze_runs_an_overtaken_write` and `upgrade_forgets_a_freeze`. The scenarios in `sim/src/connections/doubts.rs`,
`nothing_that_was_open_before_a_freeze_is_sent_after_it`, and for the listen queue `a_connection_that_is_older_than_a_long_freeze_...`.
