# A slow network on a zone's only member stops some writes

**Found by** an independent test of the fixes to the operator, by a model. **It is open**, and 02cd9fd has it too.

**How it shows.** In 3 zones, with 300 ms on each packet of one zone's only member, some shards turn read-only, and a shrink had not ended after 70 s. Nothing is lost.

**Cause.** Not traced, and no fix was tried.

**Test.** The script of this name, which is expected to fail.
