# A salvage whose disk was lost needed a second `ebb recover`

**How it showed.** A block was bad on all three replicas, and a person gave its keys up. The disk with the new tree was emptied before anything had been copied
from it. The shard then waited, though the two other trees were as good as the first had been, and nothing had been written.

**Cause.** The source was the epoch's only witness, and only its memory held what the person had given up.

**Fix.** The map keeps those ranks until the shard takes writes. If the source registers with another disk and the shard is stuck, the coordinators repeat the decision
for a holder whose log ends at the same entry. It may delete nothing outside those ranks. A source that is only away is still waited for, since it may have keys that the others can't read.

**Test.** `lost_salvage_needs_a_second_recover`, which now converges 1.6 s after the loss.
