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

## A shard's first deadline

It has no record to go by. It asks the same clocks, which costs the first such write a round trip, or a second if a member that counts as up is silent.

| Option | Verdict |
| --- | --- |
| The lower middle of those clocks | Kept for one release. With four of five members two hours fast, 300 of 300 keys with `EXAT` in an hour were gone at once |
| The earliest, if it is over 10 s behind | Not built. Most clocks that are 5 s fast would still end keys early, and the rule would differ from the one above |
| **The earliest, and the orchestrator's if that is over 10 s behind** | Kept. None of the 300 is gone, also with all five members fast |

Nothing shows whether one clock is slow or the rest are fast, so the key lives longer. A difference of over 10 s is recorded as a doubt, so `status` warns, and it ends as soon as all clocks agree.

The cost is that one slow clock makes the Unix deadlines that are given meanwhile late by its error, for good. We had rejected this rule because a machine that boots in 1970 would give keys decades. So a clock that shows a time before 2024 doesn't count.

Tests: `a_first_deadline_goes_by_the_earliest_clock_until_all_agree`, the three beside it, and the script `fast_clocks_at_a_first_deadline`.

## What is left

Every clock that can be heard may be fast. The fault model excludes that, for these two histories:

1. The power fails for two hours and a minute, and every clock is right.
2. The power fails for a minute, and every machine boots two hours fast. The orchestrator does too, or is down.

Each clock shows the same in both, and every disk has the same bytes. An `EXAT` an hour from the true time has passed in the first, and hasn't in the second. No better clock will come, so refusing in both would fail `EXAT` after every power cut.
The same holds at a first deadline. If the orchestrator is right and can be heard, [it tells them apart](bugs/all-clocks-boot-fast.md).

`clocks_that_all_boot_fast_age_no_key_and_count_only_until_they_are_set` checks what still holds in the second history. It replaces a test that was expected to fail.

Three types for a shard's time, Unix time and a life were proposed. None of these bugs mixed them up, so they weren't made.
