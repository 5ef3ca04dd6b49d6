# A member with a full disk passed for a stand-in, so a slow member was dropped and writes stopped

**Found by** an independent test of [the fix for one slow member](slow-member-is-waited-for-despite-zone-mates.md), by a model. That fix caused it.

**How it showed.** In three zones of two, one member's disk was full and its mate's packets were held for 450 ms. Writes stalled for all 40 s of the fault, in 3
runs of 3. Before that fix the longest stall was 10 s.

**Cause.** Who can stand in was decided twice. The rule that gave up on a slow link didn't know of full or hung disks, logs that don't connect, or recovered
shards that take only members with trees. The rule that chose the next epoch did, and found nobody.

**Fix.** The first rule is gone. A slow member is given up on only if the code that chooses epochs names a sound member of its zone, and that member wasn't last
timed as slow.

**Cost.** A mate that rests, or is low on room for logs, no longer counts, so the slow member is waited for then.

**Tests.** The script of this name, and `a_member_on_a_slow_link_is_waited_for_if_its_quick_mate_has_a_full_disk`.
