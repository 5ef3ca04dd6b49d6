# A receiver that slows in mid-drain

## The problem

On 90 machines the last 2% of a shrink's bytes took 11 s of 39.7, because a few receivers had lost half of their processors and kept their share ([the table](where-the-time-goes.md)).
The simulator had only receivers that were slow from the start, and those cost nothing.

`ebb-drain-sim --real` now moves 343 GB from 90 members to 54, deletes every pod at half, and leaves one machine in ten a fifth of its speed from 55% on. Clients use half of a real machine, so the loss of 60% of its
processors leaves copies far less than 40%. We chose the speeds and the spread to resemble the real run, and didn't fit them.

| Seconds until | Half of the receivers | 90% | The end |
| --- | --- | --- | --- |
| Real machines, one run | 28.9 | 30.9 | 39.7 |
| The simulator, six seeds | 28.1 | 31.6 | 47.3, and 61.9 at worst |
| The same with no machine slowed | 26.2 | 28.3 | 30.7 |

Every run had 60 replica sets at its end, which is the limit. Only a receiver whose *best* speed was under a quarter of the median could pass that limit, so one that had once been quick never could.
Its partners had long since copied their replicas of its shards, so no set in use would do either.

## The rule

A copy goes where it would end soonest, by each receiver's recent speed. How far a receiver lags decides what may be given up for it.

| Lag | Means | May cost |
| --- | --- | --- |
| Slight | | Nothing: sets in use, and 62 to 113% of a quota |
| Behind | It needs 1.3 times what all need together, and a second more | A new set, up to 85% of the usual number |
| Far behind | Late for a second, and by two | 52 to 128% of a quota |
| Slow | Also under half the median speed, late for 2 s, and needing 1.5 times as long | Any number of sets, and no floor if the copy is a leaver's |

A speed is an average over a tenth of the time left, from 1.5 s to 30. Time with fewer than three streams counts for little, and so do streams from a source at its limit. So a receiver whose last copy
trickles still counts as quick, which is what the best speed was for. A shard may start again three times, each for a larger gain.

The debug log says why each late copy stays. `RUST_LOG=debug ebb-drain-sim -v` shows it.

## The designs

All figures are simulated, as means of five or six seeds, with the worst in brackets. Differences under about 1.5 s are noise. The tail runs from 90% of the receivers to the proof. [The patches](../experiments/receivers/) have the code.

| `--real` | Seconds | Tail | Sets | Bytes over the least | Emptiest and fullest |
| --- | --- | --- | --- | --- | --- |
| Before | 47.3 (61.9) | 15.7 | 60 (60) | 1.008 | 0.79, 1.15 |
| Recent speed; slow after one second | 33.0 (34.7) | 3.4 | 63 (67) | 1.005 | 0.76, 1.15 |
| And smaller gains for every move | 32.9 (36.4) | 3.1 | 66 (70) | 1.006 | 0.77, 1.16 |
| That, but never past 60 sets | 34.7 (40.2) | 4.3 | 60 (60) | 1.006 | 0.77, 1.16 |
| That, but any sets for all who are far behind | 32.2 (35.7) | 2.7 | 85 (94) | 1.005 | 0.78, 1.15 |
| That, with the earliest receiver in any cell or zone | 33.0 (33.9) | 3.3 | 67 (77) | 1.005 | 0.78, 1.15 |
| That, with a shard's copies started together | 33.9 (36.7) | 3.2 | 63 (65) | 1.005 | 0.77, 1.16 |
| That, with eight streams to the end | 36.2 (40.1) | 3.4 | 64 (69) | 1.011 | 0.78, 1.17 |
| `a51f215c`: the four lags, slow after one second, no reserve of sets | 32.9 (35.2) | 2.9 | 69 (76) | 1.005 | 0.78, 1.16 |
| **Slow only once it has lasted, and 15% of the sets in reserve** | 31.5 (33.2) | 3.0 | 59 (63) | 1.007 | 0.81, 1.16 |

The last row also has the change that frees a stream once its bytes have crossed, so its gain in time may be that one's.
Most of the gain needs no set beyond the 60. It comes from seeing the slowdown in time, and from not spending the spare sets on noise.

There is a way to keep the limit on sets exactly: move the whole shard to a set in use, and copy its other two replicas again. That took 31.6 s, never passed 60 sets, and moved 1.016 times the least bytes.
From 30 members to 18 it took 37.3 s with 20 sets and 1.026 times the bytes, against 37.5 s, 22 sets and 1.009 for what Ebb ships.
We didn't ship it. The reserve saves most of those sets for no bytes, and that design takes replicas off survivors in mid-drain, which we haven't tried under faults.

## Other shapes

These are of `a51f215c`, before any tuning on them, with four to eight seeds. All are `--real`, and 30 to 18 with 256 shards unless they say otherwise.

| Shape | Seconds before | After | Sets before; after | Bytes before; after |
| --- | --- | --- | --- | --- |
| 10 to 6, 128 shards | 54.7 (84.7) | 44.2 (50.2) | 7; 10 | 1.019; 1.005 |
| 30 to 18 | 49.7 (70.7) | 38.2 (42.4) | 20; 27 | 1.014; 1.004 |
| Named leavers | 75.9 (110.0) | 45.8 (53.2) | 21; 34 | 1.011; 1.005 |
| Growth, 18 to 30 | 67.7 (104.9) | 41.5 (44.2) | 22; 29 | 1.010; 1.004 |
| A zone's repair | 58.7 (71.1) | 56.2 (67.4) | 113; 110 | 1.000; 1.000 |
| One shard of 2.9 GB among 3 GB a member | 49.8 (69.2) | 49.7 (63.7) | 20; 27 | 1.002; 1.004 |
| Volumes that end three quarters full | 53.6 (71.5) | 39.4 (42.0) | 21; 27 | 1.012; 1.005 |
| A new leader at 96% | 46.6 (54.2) | 38.9 (41.2) | 20; 25 | 1.016; 1.005 |
| None slowed, speeds that wander by 40%, a pause every 5 s | 38.9 (41.7) | 40.6 (45.5) | 20; 25 | 1.011; 1.008 |
| 30 to 10, slowed at 10% | 102.3 (161.6) | 99.5 (158.6) | 20; 21 | 1.003; 1.002 |

The last two rows were failures. Noise opened five sets for nothing, which led to the reserve and to the 2 s. With those, that row takes 35.4 s and has 20 sets.
In the last row the log said "a zone would be too uneven": with two members in a zone, what the slow one lacks puts the other over the zone's limit. That check no longer applies to a slow survivor, and the row takes 76.7 s (82.0).

At `0c46592e`, `--real` takes 32.1 s (35.2), with a tail of 3.2 s and 60 sets (65). With `--named` it takes 49.8 s (56.0) and ends with 94 sets, where it took 103.2 s (143.5) and 62.
Named leavers leave no set to spare, so that is where slow machines cost the most sets.

Members that end outside 50 to 130% are levelled, but not before 30 s after the last leaver has retired. So neither a proof nor `converged` waits for that.

## Wrong guesses

- The floor of 52% was blamed for the main job's tail. A survivor of 90 to 54 begins at 60%, so the floor can't bind there. It binds in a growth, and in a shrink by over half. A growth keeps it, since filling the newcomers is its purpose.
- The way of measuring a speed matters less than we thought. From 30 to 18, a memory of 4 s gave 38.0 s, and so did counting time with few streams in full, against 37.5.
- A machine that keeps 40% of its speed for copies was hardly a problem before: 33.1 s, and 31.0 now.
- We expected a shard's copies, started together, to leave more shards free to change sets. That saved about three sets, and no time.

## What stands in the way

- **The tail is 3.0 s, against a target of 2.** With no machine slowed it was 2.4. A last copy of 280 MB takes 1.2 to 5.6 s between two machines, whoever receives it.
- **The job takes twice its roofline of 16.0 s, against a target of 1.25.** Half of the receivers end at 26 s with or without slow machines, so the rest isn't a matter of receivers. The rate falls from 19 GB/s to 13 as
  their streams fall from eight to four, and each set's shards come from few leavers. The roofline assumes that any machine can send any byte, over pairs with no limit.
- **On the rig, a slow disk is sidelined before any of this applies,** and its member is emptied. That moves 1.17 times the bytes. Two runs of `a51f215c` took 7 and 10 times their roofline, and three of 0.6.0 took 2.3 to 5.3 times.
  Both of ours [filled the member again too soon](bugs/emptied-member-is-refilled-before-the-proof.md). With that mended, three runs took 4.0, 5.0 and 7.2 times. In the traced one, the leavers' bytes had nearly all moved at 15 s.
  The member's own replicas then moved until 30 s, while comparisons kept the survivors' disks at three quarters of their cap, and those ended at 35 s. On the rig's links the leavers are the limit, and nothing changed.
- **On 30 real machines,** with 60% of two machines' processors withheld, one run took 30.2 s with these rules and 34.7 without. It had other changes too, and went from 20 sets to 25.
- **A new leader still forgets the speeds.** The map and its commands have no room for them in this format. It learns them again in 2 s, but only of members that are still receiving. So one that is elected when
  only slow receivers are left can't relieve them. At 96% of the bytes that cost nothing measurable.
