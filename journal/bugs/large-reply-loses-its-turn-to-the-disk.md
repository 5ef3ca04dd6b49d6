# A large reply lost its turn as soon as it needed the disk

**Found by** a run of every regression script, in which `large_replies_are_cut_off_and_resent` failed.

**How it showed.** One of 40 `MGET`s of 60 MiB failed after 30 s, while later ones took 1.5 s.

**Cause.** A request that waits for room drops its values, so it must read them again when its turn comes. That made it forget that it wanted room, and its wait for room counted as a
wait for the disk. So it was given back as overdue at once, and only a request that had just arrived got through. `ebb slowlog` showed it: the slow requests had spent their time in retries, and none in the queue.

**Fix.** It keeps its turn while it reads, and its wait for the disk begins with that turn. The longest wait fell from 28 or 30 s to under 20 s.

**Cost.** Other large replies wait while it reads. Its whole stay at the member is still at most 4 s.

**Test.** That script, which now also checks the order of the replies.
