# The largest transactions took a member past its bound

**Found by** a model's independent test of load at the limits, whose script watched only the gateway.

**How it shows.** 128 clients each send one transaction of 30 MB. Members reached 629 MiB, where the bound is 320.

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
A timeline showed one member jump by about 130 MiB for a few seconds, with no failover. The last step guessed that these were four links' requests at once, which was wrong.
In the first run with the allocator's change, at the highest load, only 72 of the transactions were confirmed. In the other runs 118 to 128 were.

**The jump was the log's scrub.** Two more guesses were built and failed, so we logged a backtrace for every allocation of 4 MiB or more. A scrub reads a whole segment into memory, and then its mirror.
A segment ends only between batches, so with such entries it had 85 to 114 MiB instead of 8. The scrub then rests for half an hour, which is why each member jumped at most once.

Now the log isn't scrubbed in a tick of 15 s in which an entry of 16 MiB came. Each row below stands alone. They are debug builds, at a load average of 160 to 340.

| Change | The highest member, in MiB |
|---|---|
| None | 317, 274, 312 |
| [Blocks of 16 MiB always go back to the kernel at once](../../experiments/attempts/huge-blocks-go-back-at-once.patch) | 362, 317, 267 |
| [One huge request is read at a time, for up to 15 s](../../experiments/attempts/one-huge-request-is-read-at-a-time.patch). Its log showed that none had taken over 3 s | 364, 429, 420 |
| **The scrub waits** | 276, 269, 286, 290, 283, 285 |

Scrubbing a segment in pieces would be better, but was only weighed. It would rewrite the reading of frames, on which recovery and proofs rest.

**Cost.** A member no longer reads the next such request while one is replicated. While such entries keep coming, its log goes unscrubbed, but a few of them replace all of it.

**What is left.** By the code, a proof still reads a long segment whole, so these transactions could pass the bound during a removal. So could a load that begins just after a scrub of such a segment has.

**Tests.** `no_huge_request_is_read_while_another_is_under_way`, `the_scrub_waits_for_a_tick_without_huge_entries`, and the script `largest_transactions_pass_a_members_bound`.
