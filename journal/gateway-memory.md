# Keeping a gateway to its 512 MiB

**Problem.** With 48 connections that read none of their 8 MB replies, a gateway [grew to 770 MiB](what-a-move-leaves-behind.md). We had put that down to its eight event loops, but the budget was shared already. It missed four things:

- Each link of each loop gathered its frame in a buffer that doubled, and that nobody was charged for. That is loops times members times 64 MiB.
- A reply was copied from there, and again into its client's output. Only then was the budget asked.
- What a socket had taken of a reply was no longer charged, but stayed in memory with the rest. A socket takes about half of 8 MB.
- Each loop promised half of the same free room to writes that return values, and did so for each cluster.

| Option | Verdict |
| --- | --- |
| Fewer loops, or a part of the budget for each | Leaves the term for members, and one loop's part couldn't hold the largest reply |
| Leave a link unread until there is room | One link carries all clients, so those that read nothing would stop the rest |
| Tell the member how much it may send | The room changes while a request is under way, and a reply's size isn't known beforehand |
| **Reserve room when a frame's head says how long it is, or else skip its bytes** | Built. One counter serves all loops |

A reply of 32 KiB or more is read into a buffer of its own size, which then is a piece of the client's output, and counts until its last byte is sent. Replies may take 461 MiB, which leaves 51 for short frames and the allocator.

Growth of the gateway's peak resident memory, with 96 connections, 9 members and 8 loops (`unread_replies_pass_the_memory_bound`; one run each, debug builds, a busy machine):

| Each connection asks for | Before, MiB | After, MiB |
| --- | --- | --- |
| Three values of 8 MB | 996 | 489 |
| One `MGET` of 56 MB | 2,368 | 428 |
| One `GETDEL` of 8 MB | 390 | 382 |

The members were too slow for `GETDEL` to show the fourth cause, so only a unit test does.

**The price** is errors where there was growth: 146 of the 288 `GET`s got `UNCERTAIN`, and none had before. And only 19 writes that return values go without a preview at a time, where each loop allowed 32. A further one takes a second
round trip if its reply is over 4 KiB. Short replies take the same path as before, and long ones lose two copies. Neither was timed.

**Two things can still pass the bound, for a moment.** A write whose reply has grown since its preview is always read, as it may be the only copy. And an `MGET` across slots is copied once, while its parts are joined.

**`slow_loaders_fill_the_gateway` doesn't share this cause,** as we had suspected: its replies are short. It passed on a busy machine, three times on one shared core, and with the gateway stopped for 0.3 s in every 1.8. So we didn't see it fail.
Its known weakness is the [80 ms in which a blocking client must show itself](bugs/kept-greeting-exhausts-the-pool.md), and it now prints enough of each error to tell.

## An independent test

A model that didn't write this code found one fault, by reading. Refusals enter a client's output as earlier ones leave, and they never ended a piece. A socket under TLS takes 32 KiB at a time, so the output was never empty, and
all of a long pipeline's refusals stayed in memory until the last was sent. The unit test had taken the whole output at each step. Refusals now form pieces too.

It found no wrong byte. `generators/long_replies.py` checks random values on both sides of 32 KiB, with TLS and without, through an upgrade, a deletion of every pod and a hand-over. In two runs, 1,500 reads were exact, and 2,688 swaps of one key each ran once.
Replies that went through a file were exact too. Clients that read at once can still be refused: with 12 of them asking for an `MGET` of 56 MB, 7 of 24 were. With 80 asking for 8 MB, none was.
