# A fence on a read outlasted its time

**Found by** the audit, in the story `hand-overs` of seed 7915: 6 of 552 refusals had no cause that the record showed. Seed 6411 had shown two like them.

**How it showed.** A `GET` was redirected, and an equal one ran at the next gateway. Equal reads were then refused until 5.4 to 7.5 s after that, where a fence lasts 4 s. No answer was wrong.

**Cause.** An equal call may have used the ticket of the redirected one. For a write, the fence rises at once. A read is out of its turn only behind a write, so its fence rises at the next write of its keys, up to 4 s later.
Its 4 s began only then.

**Fix.** The time runs from the ticket's use, as it does for a write. It is counted in the same way too: by the equal reads that come meanwhile, with a pause as 1 s at most. So a client that stands still finds the fence when it wakes.
A fence that already stands is never shortened, and a pool's keeps its old rule.

**Rejected.** The audit could have counted from the write, but would then excuse more. Taking all the time since the ticket's use off the fence is simpler, but would count a pause in full.

**Cost.** A redirected read that comes over 4 s after an equal one took its ticket can now see a later write. That was always the limit for a write. Only a client that has tickets at a gateway runs the new code.

**Test.** `the_fence_on_a_read_counts_from_the_use_of_its_ticket_but_not_a_pause`, and the audit's `only-a-delay`.
