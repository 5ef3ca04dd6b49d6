# ioredis with no socket timeout stays on a dead machine

**Found by** a run of all the scripts. **It is open.**

**How it shows.** A client that loads maps on a timer did nothing for 90 s after its gateway's machine lost power.

**Cause.** It is [no longer shown a standby](../moving-clients-by-facts.md), so it has no other node to ask.

**Why it stays.** A standby [strands an idle ioredis](spare-node-strands-a-new-ioredis.md), which gives wrong answers. The manual has asked for `socketTimeout` since before that change.

**Test.** The script of this name, which is now expected to fail.
