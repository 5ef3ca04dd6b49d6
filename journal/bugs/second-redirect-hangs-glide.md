# A second redirect hangs valkey-glide

**Found by** `generators/hand_overs` with `SEED=3`. It looked like a stall of 20 s, but the client never went on.

**Cause.** In all three captures, glide got one `MOVED` and loaded a map. The redirects that had needed a second application came 10 ms later. It asked one of its two nodes for a map, and never sent anything again,
though every request had been answered. So the hang is the library's, but tickets made the pause that provokes it.

**Fix.** The redirects of up to eight applications in a row leave together.

**Cost.** The first waits for a few more letters. A call that crosses the redirects on the wire can still get a late one.

**It is open again.** With debug builds at a load of 130 to 220, the script later failed three runs of three, so it is expected to fail. Release builds of that code and of earlier code each passed once. We had no debug build of the earlier, so [the rules for scattered calls](waking-redis-rs-swaps-equal-calls.md) aren't ruled out as a cause.

**The real cause.** Load was a wrong guess, and so was the second redirect. glide once hung on an idle machine, so we put it before [a mock](../../experiments/hand-over/glide_hangs.py) with no Ebb in it, which moves each new client once.

| The client's workers | Result |
| --- | --- |
| Lone writes | No hang in 94 moves |
| Lone writes and pipelines | No hang in 189 |
| Those and two scans | It hung in moves 1, 5 and 8 of three runs |
| One lone write and one scan | It hung in move 26 |

glide's source explains that. It has one lock for loading maps. After a `MOVED` it starts a task that takes that lock, and polls no request until the task ends. A scan that is checking the map at that moment holds the lock, and is never polled again.
We read that in a later version than the tested one, and inferred that the scan takes the lock from the map loads in the mock's log.

A gateway can't see that moment, since the scan may be ending at another gateway, and any server's `MOVED` would do the same. A client that only scans is never redirected, so the manual says to scan with a client of its own.

**Test.** The script `second_redirect_hangs_glide`, with a debug build. A release build answered too quickly to show the bug in one run.
