# The largest transactions take a member past its bound (open)

**Found by** a model's independent test of load at the limits, whose script watched only the gateway.

**How it shows.** 128 clients each send one transaction of 30 MB. Members reached 629 MiB, where the bound is 320. They now mostly stay under 290, but one may pass the bound for a moment.

**Cause.** A member holds such a request as a frame, as a request and as an entry, and its followers hold a frame and an entry for each primary. Each link to a follower had a copy too.

**The attempts.** Each step includes those above it. All were debug builds, with a load average of 120 to 250 on 32 cores, so one run proves little.

| Step | The highest member, in MiB |
|---|---|
| Before | 629 |
| A shard's share no longer lets a second such request start | 435 |
| Links to followers encode a large message in parts, and no request of 16 MiB is read while another is under way | 358 |
| A store halves its window while such entries come | 389, 374 |
| The same, with an allocator that gives memory back at once from the start | 292 |
| The allocator does that from the first such entry | 277, 425, 377 |
| The largest requests get 3 s to arrive before another link's is read, in place of 1 | 367, 328, 291, 308 |

All were kept but the allocator's setting from the start. The smaller window showed no gain by itself, though by arithmetic it saves 60 MiB.
A timeline showed one member jump by about 130 MiB for a few seconds, with no failover. The last step guessed that these were four links' requests at once, and that wasn't confirmed.
In the first run with the allocator's change, at the highest load, only 72 of the transactions were confirmed. In the other runs 118 to 128 were.

Two ideas weren't built. An entry could keep its frame's buffer, and a request could drop its values once its entry has them.

**Cost.** A member no longer reads the next such request while one is replicated.

**Tests.** `no_huge_request_is_read_while_another_is_under_way`, and the script `largest_transactions_pass_a_members_bound`, which is expected to fail.
