# A receiver whose disk slowed was emptied for its own copies

**Found by** [the rig](../slow-machines-on-the-rig.md), with `ebb-measure rig light-disks --slow receiver`.

**How it showed.** A receiver's disk fell to a third of its speed in mid-drain. It was sidelined and then emptied, so the shrink moved 1.2 times the least and took 5 to 10 times its roofline.

**Causes.** We had thought that the throttle came too late. In the director's model it came after 1.3 s, and the syncs recovered. But the cap rises until the disk stalls again, and two such stalls sidelined the member at 3.5 s.

1. A sidelined member's shards have two full replicas, and it follows their logs under a copy order. The throttle took those orders for repairs, and lifted its cap. So copies kept the disk full for the whole grace.
2. Only a load of 64 MiB/s or more kept a slow member from being emptied. That says nothing about a slower disk, or a throttled one.

**Fix.** An order for the log alone lifts no cap. And a sidelined member's grace doesn't run while it takes in copies at an eighth of the median receiver's best rate or more. The lowest cap is a sixteenth,
so a member that is slow even under that is still emptied. So is a lone receiver, which has nobody to be compared with.

| | Emptied | Bytes over the least | Time |
|---|---|---|---|
| The model, slowed at four points of a drain: before | In 6 runs of 8 | 1.00 to 1.16 | 1.06 to 1.19 times a sound drain's |
| After | In none of 4 | 1.00 | 1.07 to 1.16 times |
| The rig, one run of `8a41cc67` | By its bytes, yes | 1.20, and 20 replica sets | The leavers had gone after 58 s |
| After, three runs of a development build | By their bytes, no | 1.00 to 1.02, and 12 to 15 sets | After 23 to 25 s |

The machine's load average was 150 to 215 in the rig's runs.

**Cost.** Where nothing is throttled, as on one machine, a member whose disk is slow for another reason stays sidelined until its copies end, and is emptied only then. Its shards have two full replicas and a follower of the log meanwhile.

**What is left.** The member is still sidelined. In two of the rig's three runs it had to be quick for 20 s afterwards, so `converged` came at 44 and 46 s. A cap that climbs slowly near the rate at which the disk stalled might avoid that, and wasn't tried.

**Tests.** `a_receiver_whose_disk_slows_to_a_third_is_not_emptied_for_the_copies_that_fill_it` and `a_sidelined_receiver_keeps_its_cap_and_is_emptied_if_that_does_not_help`.
