# Hosts that can't keep up

## The problem

On [90 machines](where-the-time-goes.md) two gateways' hosts lost 41 to 60% of their cores in mid-drain. Two addresses of 18 then had a write p99 of 3 to 4 s for 20 s, though 36 staying hosts had no clients.
[The table](placing-clients.md) went by requests alone, and a gateway always kept its heaviest address. The aim is that in each 5 s no address has over 3 times the median address's p99.

`regressions/measures/hosts_that_cannot_keep_up.py` shows it on one machine. It has ten hosts, and four addresses that each send 1,500 writes/s through a pool. A cap leaves 40% of the processor time that its processes used.
Unless stated, each figure is one run on 32 cores at a load of 150 to 300, in a cgroup that came before that other work. 0.6.0's rules ran in a release build, and the new ones in a development build.

## Which signal

`regressions/measures/signs_of_a_slow_gateway.py` records the other signals while nobody is moved, and applies a rule to each. The cells count the addresses that it would move. The last row counts the product's own moves.

| Signal, for 3 s | One gateway is capped: 1 is right | One member: 0 | Every host: 0 | A flood: 0 | Verdict |
| --- | --- | --- | --- | --- | --- |
| The loop runs or is queued 90% of the time | 1 | 0 | 0 | 1 | A full loop would be as full elsewhere |
| It is queued 30% of the time | 1 | 0 | 4 | 0 | Sound gateways on real machines pass it |
| That, and twice as long as the others | 1 | 0 | 0 | 0 | It could hardly fire on real machines |
| A read takes three times as long as at the others | 1 | 0 | 0 | 0 | The runner-up. See below |
| The host's member is starved | 0 | 0 | 1 | 0 | It misses a gateway's own cap. Kept for hosts with no clients |
| **The loop's lag, if it is starved and others do better** | 1 | 0 | 0 | 0 | Kept |

Our first guess was the first row, since the slow gateways' loops "ran or stood in the run queue all the time". But on 30 real machines, in a drain with nobody slowed, the six sound gateways' loops together ran 26 to 49% of the time and were queued for 23 to 59%.
A loop that is always busy just takes larger batches. What hurts clients is how long a turn lasts.

Latency did as well here because the probe sent the same read everywhere. Real addresses differ in their commands, their values' sizes and their keys, and a move cures none of that. It would see a slow link, though, which the lag doesn't.

The *lag* is the mean time for which an arrival waits before the loop can notice it. A timestamp on each packet would give that directly, at a price for each read. Instead the loop sums the squares of its turns.
A loop that is asleep when its processor is taken has no long turn, so a busy one sleeps for 4 ms at most, and counts how late it wakes. Its *starved* time is all of that, less its processor time. This needs nothing from the scheduler's statistics.

## The rule

A gateway is *behind* after three reports in a row with a lag of 5 ms, 30% starved, and evidence that others do better. That is a third of the lag at the median gateway with at least half its requests. With under three of those, half the starvation at the median member will do too.

- Its heaviest addresses move, up to nine tenths of its requests. Each goes to a host that stays and would be no busier than the old one, or else to any host within what the old one would have served with a whole processor.
- Such a move doesn't wait for the last one to settle, or for members that are away. It takes the usual two steps and the usual hand-over.
- An address is moved so once in ten minutes. If its next gateway falls behind within 20 s, those minutes begin only when that ends. So a client that starves any host moves once.
- The host then gets no clients for ten minutes, since it would look idle and sound. Nor does a host whose member is starved.
- Such hosts are also replaced as standbys. Gateways send a leaver's clients to their standbys without asking the leader, so that is the only time to act.

No older rule became needless. Relief by load acts before anyone suffers, and 0.6.0's manual promises it.

Format 3 has no field for the two figures. They go in the report's list of clients, as an idle group with a number that no address has. 0.6.0 passes that on and ignores it. The low digits of `other_rate` were the alternative, but would have changed its choices between equal hosts.

## A starved member

Replies wait for [the slowest member](slowest-reply.md), and [the judge of health](health.md#left-as-it-is) excuses one that is short of processors. So its primaries never moved. Others now lead its shards, after about 4 s, and until five minutes after it was last starved.
That applies to a fifth of the members at most, and not on one machine, nor to a member that runs half as much again as the median one, whose busy shards would starve the next.

Sidelining it would free clients altogether, and was not built. It would be emptied within a minute, and a shrink doesn't converge while a member is out.

## What each change gained

The write p99 in ms, from 10 s after the trouble began. It was 7 to 12 before.

| Trouble | Addresses | 0.6.0's rules | With the move of clients | And of primaries |
| --- | --- | --- | --- | --- |
| One gateway is capped | Its own | 317 to 413 | 9; 10 to 12 | Not run |
| A whole host is | Its own | 161 to 184 | 27 to 34; 27 to 38 | 10 to 16 |
| | The others | 93 to 144 | 26 to 35; 26 to 38 | 10 to 17 |
| A member with no clients is | All | 77 to 82 | 77 to 83; 81 to 138 | 59 to 63 |

The address had moved 3.6 to 4.4 s after the cap in four runs, 5.2 s in a fifth, and 6.0 s in the very first. Nobody moved when a member or every host was capped, when all shared one cap, under a flood, or when a gateway froze for 1.5 s in each 5.

On the rig, with a receiver's processors slowed, the addresses' p99 from 10 s on was 37 to 151 ms with the move of primaries, and 154 to 889 without. The shrink took 1.71 and 1.59 times its roofline. Those are single runs at loads of 305 and 385, so they prove little.

On 30 real machines, 60% of two hosts' processors were withheld from 5 s into the drain. In both runs the address at such a host moved once, at a lag of 10 ms, and no other moved.

| Write p99, ms | 0 to 5 s | 5 to 10 | 16 to 21, after the deletion | 21 to 26 |
| --- | --- | --- | --- | --- |
| That address | 51; 223 | **1,171; 1,417** | 129; 173 | 132; 147 |
| The other five | 50 to 141; 203 to 241 | 127 to 165; 236 to 362 | 96 to 183; 161 to 688 | 129 to 186; 132 to 174 |

**So the aim is missed in the window in which the trouble begins.** A p99 over 5 s is set by the worst 50 ms, and for the first 3 s a slow host looks like a hiccup. The hand-over then pauses the client too.
In one run on the rig that gave 983 ms against the others' 170 to 240, where staying had cost only 1.2 to 1.4 times theirs.

## Order

`generators/hand_overs` with the cause `starvation` made 91 moves of busy stock clients in seven runs. None doubled or reordered a write, or had a wrong scan, and every worker went on.
With 40% of its processor time left to the gateway, 15 moves of 52 had a failed write. With 12%, 22 of 39 did. Ordinary hand-overs had [272 of 1,092](moving-clients-by-facts.md#counts).

## What went wrong

- **A hiccup moved a client.** A loop's late waking was counted at the end of its next turn, so one freeze fell into different reports for different loops, and catching up made the third. It now counts at once.
- **A gateway with eight loops gave no figures now and then,** which began its three reports again. A loop had to give 250 replies a second to be timed, and now needs 50.
- **Starvation can't be judged by a fixed bar.** The median member waited for 15% of the time here, up to 20% on real machines, and 80% on a swamped one. So it is compared with the median, and not judged at all where that one waits for four fifths of its busy time.

## Cost

A turn of a gateway's loop reads the clock once more. A loop with over 50 replies a second wakes at least each 5 ms, and its gateway reports each second. Neither was timed by itself. The p99 before the trouble was 7 to 18 ms with 0.6.0's rules, and 7 to 22 with these.

## Left

- A slow link at a gateway's host moves nobody, unless its member is sidelined. On the rig its address had 2 to 6.8 times the median p99, and 1.75 times in one run since copies into such a host are throttled.
- Clients that linger at a leaver's gateway aren't moved, since the table can't name that as their former one.
- A new leader forgets whom it has moved, and which gateways were behind. So each leader may move a client once.
- A starved member still follows, and writes wait for it.
- Only the leader's log says why a client moved. A hindrance in `status` would have held up splits.
