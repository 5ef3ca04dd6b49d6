# Reads starved behind large writes on a full cluster

**Found by** the generator `writes_at_the_limits`, in its first run.

**How it showed.** While 48 clients wrote the largest values to full disks, another client's `GET` of a small key waited for 30 s. The slow log put nearly all of that under `retries`.

**Causes.** A write that waited for room counted toward its link's 8 MiB of waiting requests. So one such write kept the member from reading the link for up to 4 s.

Mending only that still left waits of 3 to 29 s. A member gives back a read that has lain in its socket for half a second, since its client may have gone. The gateway sent
it again at once, behind as many megabytes as before, so it was late every time.

**Fix.** The oldest 18 MiB of writes that wait for room count toward no link's limit. Any more are given back after 100 ms, if they keep a link from being read.
And a small request's wait counts only from when the last large one before it was read.

Answering the younger writes as unavailable would have spaced their resends. It was rejected by reasoning: they would leave the gateway's window, which would then let in all the others.

**What is left.** In 13 further seeds, at a load average of 150 to 250 on 32 cores, members stayed under 254 MiB, gateways grew by at most 361, and deletions worked within 0.6 s of the load's end.
But with many clients a read still waited for up to 13 s, mostly while a member waited for a processor. In one seed with 128 clients, three writers' connections timed out after 60 s,
which is [a matter of throughput](large-writes-go-unread-for-a-minute.md). In another, a full disk that a shrink was filling had only 2 MiB left.

**Cost.** A member may hold 18 MiB more, and large writes that find no room may cross the network several times.

**Tests.** `large_writes_that_wait_for_room_leave_their_link_open_and_the_oldest_keep_their_places`, `a_read_is_not_given_back_for_having_lain_behind_a_large_write`, and the generator.
