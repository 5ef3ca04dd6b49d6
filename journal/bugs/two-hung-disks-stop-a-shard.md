# A hung disk was preferred to the only sound primary

**Found by** the audit's `hardware` story, with seed 43.

**How it showed.** Two of a shard's three disks hung. It took no write in the 20 s until they were healed, while every other shard did within 5 s.

**Cause.** A proposal is given up after 4 s, and a disk counts as hung after 5 s. Until then the shard keeps one of the two, for its second full copy.
So the sound replica's proposal timed out, and that marked it unfit to lead for 30 s. Being unfit counted for more than having stalled, so a hung
member was proposed next. Its proposals were replaced as stalls every 5 s, before they could time out, and it was never marked itself.

| Option | Verdict |
|---|---|
| Don't mark a primary while a follower waits for its disk | Misses a primary that was marked for any other passing cause |
| Mark a primary that stalls its own proposal | Each hung member still gets a turn of 5 s |
| **A member whose disk hangs is unfit too** | Chosen, and the only one built. Among the unfit, one that hasn't stalled comes first |

**Test.** `two_hung_disks_stop_a_shard` failed in 4 runs of 6 before, and in none of 18 after, with every shard writing within 4.8 s. On 735e710f it passed
6 of 6. Which later change exposed the race wasn't traced. The machine was busy throughout.

**Cost.** One lookup for each candidate.
