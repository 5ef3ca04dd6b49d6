# With clocks set back, losing two replicas lengthened lives

**Found by** an independent test of expiry, by a model.

**How it showed.** All clocks went back ten minutes, and two of a shard's replicas then failed. Up to 62 of 300 keys of `EX 30` were still there 10 s after their time.

**Cause.** With one recorded machine left, the time of day must confirm its uptime. The record said that a jump was in doubt, but not how large it was. So the time of day confirmed nothing, and the shard went on from its last record, which can be a minute old.
The test of the fix showed the mirror image: after a jump forward, the time of day confirmed any uptime, also one that had jumped, and keys went early.

**Fix.** From format 3 the record has the jump's size, and the check allows for it. A change of over a second in that size is logged at once. In the script, 0 of 300 keys are late.

| Where to keep the size | Verdict |
| --- | --- |
| A new field, as in the first patch | The record lies in the middle of manifests and of a copy's offer, so each would need a new variant |
| A third variant in place of the record's `Option` | The same bytes for old records, but every pinned sample would change, and with it the proof of that |
| **The high half of a wider number** | Postcard writes a small `i128` as it does an `i64`, so old records and pins stay as they are |

**What is left.** A step back that was never logged, or a jump forward that was undone unlogged, still lengthens lives by up to a minute if two replicas fail just then. That is the safe side.

**Tests.** The script of this name, `a_lone_uptime_counts_though_the_clocks_were_set_back`, `a_lone_uptime_that_has_jumped_ages_no_key_though_the_clocks_were_set_forward`, and `a_jumps_size_is_logged_only_once_the_upgrade_is_finalized`. All failed before.
