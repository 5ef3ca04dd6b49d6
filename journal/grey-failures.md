# Grey failures

**Problem.** The [judge of health](health.md) found one slow member, and little else.

- With one zone's disks at 100 ms, 64% of writes stayed slow and `status` said nothing, because a member was compared with its own zone.
- Every timeout ignored the round trip. Behind a link of 2 s a replica was always "stalled", so slow writes became none.
- Only acknowledgements were timed. An idle cluster had none, and nor had an epoch that was given up before its first.
- One slow link was nobody's fault, so nothing went round it.
- A silent member held writes for 1.1 s, and a hung disk for 1.8 s.

Figures are from `regressions/measures/grey_failures.py`: 15 members, 3,000 requests a second, a debug build and volumes in memory. They are single runs
on 32 cores that other work kept at a load of 40 to 200.

## What each change gained

| Change | Fault | Before | After |
| --- | --- | --- | --- |
| Compare a member with other zones | A zone's disks take 100 ms | p99 over 90 ms for good | For 2.75 s |
| Compare a slow zone's links with their own best | A zone's links take 50 ms | The same | For 2.0 s |
| None | One member's links take 50 ms | For 2.0 s | For 2.0 s |
| Ping a peer that was slow | An idle cluster's config change | Never ended | Ends |
| Allow for the round trip | The only member of a third zone is 2 s away | Some shards took no writes | All do, and a shrink ends in about 30 s |
| A detour for a gateway, a third replica to lead | 30% loss on one link | Under a quarter of a client's speed | 72 and 85% |
| Sideline on one overdue wait | A hung disk | Longest stall 1.77 s | 0.31 s when calm, 0.77 to 1.31 s when busy |
| The same | Pauses of 0.7 s every 3 s | Out after the third | After the second when calm, the third or fourth when busy |
| The same | A frozen member | 1.10 s | 1.14 s, so nothing |

"Calm" is a run at real-time priority on three cores, in which no process waited for one. None was made on an idle machine.

A frozen member's shards had new epochs within 0.5 s in the model. But its host's gateway takes the map from it, and turned to another member only when a poll was half a second overdue. That grace now falls to
60 ms while the source is punctual, and stays at 20 times its lateness, so a busy machine causes no more dials. **The stall was then 0.52 s,** in one run at a load of about 80. A hung disk's was 1.0 s there.

No member was marked down, stalled or sidelined when 256 pipelines saturated 30 members on two shared cores for 45 s, with a median write of 178 ms.

## On an idle machine

A release build, four such clusters at once on 32 cores, and one run each unless two are given. In the rows marked *, the virtual machine's host took 4 of those cores.

| Fault | Longest stall, ms | p99 over 90 ms for, s |
| --- | --- | --- |
| None * | 125, with no change of epoch | 0.25 |
| A frozen member | 292, 296 | 0.25 |
| A hung disk | 311 | 0.25 |
| A zone's disks take 100 ms | 293 | 2.25 |
| One member's links take 50 ms * | 369 | 2.0 |
| A zone's links take 50 ms * | 479 | 2.5 |
| Pauses of 0.7 s every 3 s * | 728 | 1.25, and out after the third |

Those are calm clusters. Under the main job a hung disk [stalls writes for 2.2 s](main-job-through-faults.md#a-hung-disk-at-full-size). One shortened run of `ebb-measure steady`, on a contended host, [counted a false failover](bugs/false-failover-under-steady-load.md).

An independent test by a model tried to get a sound zone sidelined. It grew one of four zones from 3 members to 9, shrank from 18 to 6 and grew to 12, with 200 and 600 MiB under writes. Nobody was. All members shared one busy disk,
so a zone whose own disk the copies fill is untested.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| How to time an idle link | Ping all links always; or only one that has just been slow | The second, and one ping a heartbeat at most. The first would more than double an idle member's wake-ups |
| How to fail over sooner | Shorten the limits for silence and hung disks; or sideline on one wait | Sidelining. A verdict of "down" or "hung" can leave a shard with two zones, and changes every gateway's map. Sidelining happens only where another member can stand in, and is free to undo |
| When one wait is enough | Always; or when it is 20 times what a fifth of the members have lately waited for a disk or a core | The second. So a busy machine keeps the old times |
| Who must see a silence | The leader; or a primary too | Both. One lost packet delays a heartbeat by 200 ms, which would be enough |
| Is a zone slow or distant? | Sideline any zone that stands out; or only one that was once quicker | The second, and name it either way. A zone that a person chose is not to be emptied for its distance |

A new leader has no "once quicker", so after a restart of every pod a zone up to 0.4 s away passes for distant. Keeping each zone's best time in the map would mend that.

## One slow link

Between members, the shard's third replica takes the lead, which moves no data. A gateway can't tell a slow link from a slow member by answers alone, so late
answers only start a trial: eight dials each way. The kernel's count of retransmissions was the alternative. It sees one direction, and doesn't say that a
relay would be better. A trial runs only if most late answers are one member's, and once in 10 s, so overload causes none.

## What went wrong

- **A network that stalls all over got "bad links".** Among members with few partners, one link was often most of both ends' trouble. It must now also stand out from the median member's.
- **Two of a needed zone's three members were sidelined,** which sent all writes to the third, as slow as they. A zone goes whole or not at all.
- **Two slow members hid each other** for 8 s. Each raised the bar for the other. A member none of whose links is quick is now blamed with no such comparison. A sound member whose only partners are
  those two looks the same, so it pings a third party.
- **A slow primary got its sound followers replaced.** The end that more members wait for is now blamed.
- **Each change of epoch over a slow link stalls writes for about three round trips,** and with two slow replicas they came one after another: leave one out, move the lead, take in a copy. Only the last gains anything,
  so the others are no longer made once the links are measured. Holding back on reports of stalls alone was tried. It delayed 18 shards in the model's scattered faults by 4 s, and was dropped.
- **A disk with a hiccup now and then stayed out for good,** as an independent test by a model found. After a relapse it had to be quick for 20 s, and one sync of 300 ms every 10 s began that wait anew. Its score never got it emptied either,
  so its shards kept two full copies for 290 s of the model's 300. Those 20 s now run from the relapse. If the score hasn't borne the verdict out by then, later hiccups cost 2 s each.
- **A wrong guess** was that late heartbeats would show the slow end at once. `ebb chaos slow --link` doesn't delay them, so no real process has tested that rule.

## Round trips of seconds

With two members behind links of 900 ms in three zones, the longest stall was at first 30 to 42 s, and the script allows 20. A round trip takes up to 3.6 s there, and a change of epoch two or three of them.
So a shard can afford one change. A trace of the leader's steps showed where the others came from. Each row adds to those above, at a load of 70 to 330.

| Change | Longest stall in each run, s |
| --- | --- |
| Those above | 13.5, 14.2, 14.6, 19.8, 21.4, 22.6 |
| A stand-in is filled at once if that frees a sidelined replica. A member that has stalled elsewhere doesn't take the lead in a failover | 12.8, 13.1, 13.5, 14.7, 19.0, 22.1 |
| A primary that has just had a quick answer from anyone isn't blamed for 5 s | 9.0, 10.0, 10.8, 10.8, 10.8, 11.2, 11.7, 18.1 |
| Nor is such a follower, and a needed slow replica isn't swapped for the other while its wait is usual for it | 6.6, 7.0, 8.4, 9.2, 9.3, 12.7, 16.5, 27.1 |
| A slow replica that a proposal left out isn't counted on again, a member that has just been quick is preferred as primary, and a proposal gets twice the round trips | 6.4 to 13.6 in 16 runs, with a median of 9.9 |

The second row ended the slow spell 8 s sooner, and did nothing for the bad runs. In those the one sound replica was left out, since in the first 4 s a sound primary with two slow followers looks like a slow one with two sound followers.
So a member now pings a third party as soon as all its late partners are overdue. We had feared the connections that this opens in an overload, but it is one for each member, and none if more than three partners are late.

With the only member of a third zone 2 s away, a writer's longest gap in a shrink was 8 to 24 s, and 3 runs of 9 failed. Each shard changed epoch twice: to take the lead from its leaver, often giving it to the slow member, and
then to take in the copy. Behind a slow link the first is now left out. The gaps were then 5.6 to 17.0 s in 14 runs.

A primary reports one stalled follower at a time, so with two slow ones the first is left out before the second is known, and that change of epoch crosses the second's link.
[A patch](../experiments/health/two-late-followers.patch) counts on no replica that the same primary is waiting for. The longest stall was then 4.4 to 8.8 s in eight runs, against 6.9 to 12.6 in seven without it, at a load of about 180.
Five of the eight still missed the script's 5 s, and weren't traced. It would also keep a shard's two late followers for up to 5 s under any other fault, which wasn't tested. So it isn't in the product.

## Still open

- **A blocked port is named 11 to 14 s after the block,** in one traced run of `member_port_blocked_keeps_its_shards`. By the code, a gateway first gives up its link, and then dials directly and through others. The leader then waits 4 s more.
  The script needs the warning within about 5 s, so dropping those 4 s wouldn't do, and they keep a quick restart from raising it. The gateway would have to report a silent link before it dials. That wasn't built.
- **A zone that turns slow while every pod restarts** passes for a distant one. Nothing that survives the restart has its earlier round trip, and format 3 has no field for it in the map or in a registration.
  Lowering what counts as distance would empty zones that a person chose.

## Costs

A sound cluster sends nothing new, and a write pays one comparison at its primary and one at its gateway. The leader makes one more pass over the timed links, eight times a second, which was not timed.
A proof's time now stretches for a needed member whose every link is slow, as for a slow disk. That had been rejected, but without it no shrink ends there.
It first did so from a round trip of a third of a second. An independent test narrowed that to a second or more, since shrinks had ended within the plain limit below that.

## A leader behind a slow link

A leader that was the only sidelined voter gave up the lead when its disk trailed, and a slow link leaves the disk quick. In the simulator, a shrink beside such a leader with a link of 0.8 s took 231 s, since each proof outlived its ticket.
We first blamed the simulator alone. Its orchestrator used the operator's last observation, which a long proof outlasts, where the real one looks afresh. With that mended the run still took 134 s.
Such a leader now offers the lead once in its term, as one that is about to be restarted does. The run then took 28 s.
