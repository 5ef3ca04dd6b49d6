# Which time of day a shard goes by

## The problem

A shard [counts lives on uptimes](expiry.md), and reads `EXAT` by a logged offset. That followed the middle of its three replicas' clocks. Four bugs came from it: two fast clocks after a power cut, a jump after the members
had changed, a step back of a second, and the middle of only two clocks.

## Options

The errors aren't alike. Too early a time of day lengthens lives, and too late a one deletes keys.

| Option | Verdict |
| --- | --- |
| The middle of more clocks | Not built. Two fast machines of three, or three of five, still delete keys |
| The earliest of all clocks | Not built. One machine that boots in 1970 gives every new `EXAT` key decades |
| Refuse Unix times while clocks differ | Not built. One wrong clock would fail writes on most shards |
| **The earliest clock that isn't behind the shard's own record** | Kept |

The record is a lower bound on the true time, also after an outage. A lone clock behind it is wrong, and two take the offset back. Any other could be right, so the offset passes none. Eight members beyond the shard are
asked too, but only while its own clocks pull forward, so a sound cluster sends nothing more. A doubt now outlasts a restart.

A shard's first deadline has no record to go by. It takes the lower middle of the same clocks, or its replicas' middle if that is earlier. That costs the first such write a round trip, or a second if a member that counts as up is silent.

## What is left

If every member that is asked boots fast by the same amount, the members see exactly what they would after a longer outage. Refusing in both cases would make every power cut wait for a person. The same holds if most clocks are fast at a shard's
first deadline. After a boot, [the orchestrator's clock tells them apart](bugs/all-clocks-boot-fast.md), if it is right and can be heard. Otherwise every clock shows the same in both histories,
as `fast_clocks_are_doubted_though_no_right_one_can_be_heard` does. At a first deadline nothing shows whether the orchestrator is slow or the members are fast. Going by it there would let one clock give keys decades.

Three types for a shard's time, Unix time and a life were proposed. None of these bugs mixed them up, so they weren't made.
