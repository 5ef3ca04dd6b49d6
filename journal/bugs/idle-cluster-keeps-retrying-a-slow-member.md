# An idle cluster keeps trying a member on a slow link

**Found by** an independent test of the fixes for slow links, by a model. The last release has it too. **It is open.**

**How it showed.** With no clients, a member with a round trip of 480 ms wasn't sidelined. A config change hadn't ended after 145 s, and `status` gave no cause.

**Cause.** Not traced, and no fix was tried.

**Test.** The script of this name, which is expected to fail.
