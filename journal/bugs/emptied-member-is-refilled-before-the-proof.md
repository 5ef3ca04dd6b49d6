# An emptied member was filled again while leavers waited for their proof

**Found by** a model's test on the rig: `ebb-measure rig light-disks --slow receiver`.

**How it showed.** A survivor's disk slowed in mid-drain, so the member was sidelined and emptied. All bytes had moved at 32 s, and the proof was waiting for comparisons. At 42 s, 250 MB were ordered back onto that member
at 4 MB/s. The shrink ended at 90 s, which was ten times its roofline.

**Cause.** An emptied member gets a trial once the cluster is at rest, and that meant only that no shard was moving. Drained leavers still need their proof, which waits for every shard that they held to be whole and read back.

**Fix.** The cluster isn't at rest while a leaver is yet to retire. A member that the others can't do without still returns at once.

**Since then.** Three runs on the rig took 4.0, 5.0 and 7.2 times the roofline, at a load average of about 150. Only the first was traced, and it had no refill. [Emptying the member](../slow-receivers.md#what-stands-in-the-way) takes the time now.

**Cost.** While a drained leaver is held back, an emptied member stays empty though it may be cured.
A member that was down for long enough to be rebuilt elsewhere needs no trial, so it is still filled as soon as it returns.

**Test.** `an_emptied_survivor_is_tried_only_after_the_leavers_have_gone`, in the director's model.
