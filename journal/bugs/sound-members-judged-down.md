# Overload gets sound members judged down or slow

Known from the project's own records.

**How it showed.** 200 members on 6 cores, with far more load than they could serve, had a member marked down about every 3 s. Each such verdict voids the proofs under way, so leavers' folders stayed.

**Cause.** Timeouts stretched only with the median member's lateness. But the kernel kept single members waiting for a core for over a second, while the median one was on time.

**Fix.** A member reports how long it waited for a core, by the kernel's count, which a frozen or hung process doesn't run up. Once more than three have been held up for over 250 ms, timeouts are at least
four times that wait, which fades over 20 s. The next two such runs marked 5 and 6 members down in 4 minutes each, against 86 at d32ead0. Other work shared the machine.

**Cost.** On such a machine a member that really hangs is failed over later.

**A second cause.** Members on the leader's host were judged most often. Its coordinator's thread had a niceness of -15, or 28 members' shares, which under the kernel's grouping by session takes time only from its own host.
It now has -5. One run before had one verdict, on that host, and the two after had none. That is few runs for a fault that shows now and then. The price is a slower leader on a saturated host, which wasn't measured.

**Still open.**

- The first members to be starved are judged before any has reported it.
- A neighbour's load on the disk is still in no report.

**A fleet.** `ebb-measure fleet` was run once with this fix, beside builds, and stopped after 3 minutes. It had not failed, but 40 clusters of 90 had had 10,000 verdicts of silence, 1,300 of them during
their creation, and 106 changes of leader. Its 3,600 members then had 31,000 threads, against the machine's `pid_max` of 32,768, so other programs could start none. Whether members were refused threads too was not
checked. By the code, the benchmark asks each cluster once for its shards, in mid-shrink, and fails if one leader takes 5 s. That matches the recorded failure, but was not seen again.

**Tests.** `once_more_than_a_few_members_have_waited_for_a_core_the_next_is_waited_for_too`. `regressions/outage/overload_marks_sound_members_down.py`.
