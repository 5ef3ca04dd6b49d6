# A shrink with 16,384 shards may not end on a busy machine

Known from the project's own records, as a shrink that took 73 s. It is traced, and still open.

**How it shows.** 15 members with 16,384 shards and 190 MiB shrink to 6, under 5,000 requests a second. With all 32 cores open to it and a load average of about 75, 902ced9 took 37 s. At a load average of 100 to 500, three runs of four
had not ended after 3 to 4 minutes. Sound members were marked down or replaced for a stall, and thousands of shards at a time took no writes.

**It is not new, and not the proof.** On three busy cores each, 02cd9fd and 902ced9 ran side by side, and neither had ended after 150 s. Both had marked the leader's own member down. 902ced9 was further behind, after a change of leader
at the start, and its trouble came in the drain, before any proof. In the run of 37 s, all nine volumes were destroyed within its last 4 s.

**Cause.** The leader starves the member in whose process it runs.

1. With so many shards in motion the coordinator's thread is never idle. Observations, which go through all shards, and the shards' steering lead its profile.
2. That thread has a niceness of -15. The kernel shares processors among sessions first, and each host is a session, so the thread takes its time from its own host alone.
   In 4 s it ran for 1.1 s, its member's main thread for 0.13 s, and another member's for 0.55 s.
3. That member misses heartbeats and copies. One starved member is not taken for overload, so it is marked down or replaced for a stall.
4. It is in thousands of shards. Each verdict changes their epochs and orders more copies, which keeps the leader busy, and the member has to catch up with the same small share.

**What was tried.** The coordinators' threads were given another niceness just before the shrink. These are single runs of 902ced9 on three cores that other work also used, stopped after 150 or 200 s. None had ended.

| Niceness | Changes of leader | Verdicts | Progress, by bytes |
| --- | --- | --- | --- |
| -15, as today | At least 1, and 2 | The leader's member was marked down again and again, 8 times in the second run | 63% after 151 s, and 95% after 200 s |
| -5 | None in two runs | Nobody was marked down. The leader's member stalled twice in one run | 97% after 144 s, and 99% after 200 s |
| 0 | 7 | Each new leader took seconds over its first plan, lost its office meanwhile, and then marked the members down | 77% after 150 s |

With 200 members on 20 hosts and six overloaded cores, a shrink to 120 took 22 s at -15 and 28 s at -5, with one leader throughout.

**Why -5 was not kept.** It moves the shortage to the leader. Beside ten busy members a coordinator gets 23% of its host's time at -5, against 74% now. With 1,000 members on 100 hosts of 32 cores, that comes to about
0.07 of a core. By the same reckoning the leaders at niceness 0 above had about as much, and could not keep their office. That size was not run, and it is the case of [an overloaded machine](shrink-on-an-overloaded-machine.md), where tickets already run out while they wait for the leader.

On 189803a, with four busy cores, the script still fails in the same way: 80% after a minute, with the leader's member replaced for a stall and then marked down.

**A third attempt.** The niceness has since become -5. At a load of 130 to 170, a release build had moved 96 and 92% of the bytes after the minute, and was still moving. In a profile of 25 s from a run's start, the coordinators took 12% of the members' time,
and no function over 4%. We tried 256 small copies at a receiver instead of 32, to save round trips. Side by side, debug builds reached 84% with it and 81% without, so it wasn't kept.

**A fourth attempt** found three loops that had become quadratic since the third, and [removed them](../many-shards.md#a-third-attempt). Before, the shrink had not moved a byte after 100 s. With them gone, a debug build at a load of 177 had moved
75% after 80 s, and marked no member down once the drain ran. The first plan still cost the leader its office. No run was made on a machine with cores to spare.

**What to try next.** Take the first plan off the thread that sends Raft's heartbeats, or do it in parts, so that a slow leader stays in office. Then lower the coordinator's priority, and run 1,000 members with it.
`shards: auto` gives a member about a hundred replicas, so one verdict there changes far fewer epochs.

**Test.** `regressions/outage/many_shards_shrink_stalls.py` is expected to fail. It can hold on a machine with cores to spare. Under `taskset` with three busy cores, the same workload missed its minute in every run.
