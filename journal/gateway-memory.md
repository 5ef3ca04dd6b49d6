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

**`slow_loaders_fill_the_gateway` doesn't share this cause,** as we had suspected: its replies are short. It passed on a busy machine, three times on one shared core, and with the gateway stopped for 0.3 s in every 1.8. So we didn't see it fail.
Its known weakness is the [80 ms in which a blocking client must show itself](bugs/kept-greeting-exhausts-the-pool.md), and it now prints enough of each error to tell.

## Large requests

128 transactions of 30 MB still took a gateway past its bound. These are single runs of `large_transactions_pass_the_gateways_bound`, on a crowded machine with eight loops.

| Step | Growth, MiB |
| --- | --- |
| Before | 1,552 |
| Links encode a large request a part at a time, and past 384 MiB only one loop's turn goes on | 924 |
| The same with 48 clients, with the allocator's purge delay at 1 s and at none | 1,031 and 797 |
| Digests are taken as a request is encoded, and freed values go back to the kernel | 463 |

The last build grew by 474 MiB with values of 3 KB, and by 432 with values of 7.5 MB from a library that may use the reserve.

**The link's copy** had four possible cures.

| Option | Verdict |
| --- | --- |
| Charge each request twice | Halves what a gateway can hold, so more pipelines are refused |
| Let only so many copies wait on all links | One dead member would hold up every cluster's large requests |
| Queue the values themselves, without a copy | Short values would still be copied, and the encoder only sees slices |
| **Share the request, and encode it again for each sixteenth** | Built. A part costs a pass over the arguments, and a sixteenth of the memory |

**Turns.** One turn for the whole process would let one slow sender stop all loops, and needs a fair line among them. So each loop keeps its turn, and only past 384 MiB do they wait for each other.

**A wrong guess** was that the purge delay held the rest, as at members. With none, the gateway still stood at 540 MiB while it was charged under 400. Values of 100 KB from many clients share the allocator's pages of 4 MiB, and a freed one
serves only its own thread. So the process grew to the sum of its loops' peaks. While a gateway holds over 128 MiB, a freed block of 8 KiB or more now gives its pages back at once. That costs a system call for each, and page faults later.

**Speed.** The gateway's processor time for a `SET`, in three alternating runs of debug builds at a load of about 180:

| Value | Before, µs | After, µs |
| --- | --- | --- |
| 256 B | 79, 69, 67 | 74, 66, 66 |
| 4 KiB | 88, 86, 84 | 71, 91, 73 |
| 1 MB | 2,075, 2,069, 1,466 | 1,570, 1,300, 1,390 |

**An `MGET` across slots** now reserves room for the copy that joins its parts, or gets `UNCERTAIN`. `joined_replies_pass_the_gateways_bound` grew by 569 MiB before and 347 after, with 35 and 42 whole replies of 96.

**A write's reply that had grown since its preview** was always read, as it may be the only copy. Skipping it and asking again would lose the value if the room never came. So the member doesn't run such a write. Eight bits of the preview's
digest now give its size, and a reply that is over an eighth larger gets a new preview. Sizes only rise, so that ends. The digest means nothing to a gateway, and an earlier member only finds a mismatch. Only a unit test shows this one.

## An independent test

A model that didn't write this code found one fault, by reading. Refusals enter a client's output as earlier ones leave, and they never ended a piece. A socket under TLS takes 32 KiB at a time, so the output was never empty, and
all of a long pipeline's refusals stayed in memory until the last was sent. The unit test had taken the whole output at each step. Refusals now form pieces too.

It found no wrong byte. `generators/long_replies.py` checks random values on both sides of 32 KiB, with TLS and without, through an upgrade, a deletion of every pod and a hand-over. In two runs, 1,500 reads were exact, and 2,688 swaps of one key each ran once.
Replies that went through a file were exact too. Clients that read at once can still be refused: with 12 of them asking for an `MGET` of 56 MB, 7 of 24 were. With 80 asking for 8 MB, none was.
