# A second redirect hangs valkey-glide

**Found by** `generators/hand_overs` with `SEED=3`. It looked like a stall of 20 s, but the client never went on.

**Cause.** In all three captures, glide got one `MOVED` and loaded a map. The redirects that had needed a second application came 10 ms later. It asked one of its two nodes for a map, and never sent anything again,
though every request had been answered. So the hang is the library's, but tickets made the pause that provokes it.

**Fix.** The redirects of up to eight applications in a row leave together.

**Cost.** The first waits for a few more letters. A call that crosses the redirects on the wire can still get a late one.

**It is open again.** With debug builds at a load of 130 to 220, the script later failed three runs of three, so it is expected to fail. Release builds of that code and of earlier code each passed once. We had no debug build of the earlier, so [the rules for scattered calls](waking-redis-rs-swaps-equal-calls.md) aren't ruled out as a cause.

**Test.** The script `second_redirect_hangs_glide`, with a debug build. A release build answered too quickly to show the bug in one run.
