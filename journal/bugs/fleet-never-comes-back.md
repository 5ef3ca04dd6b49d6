# Forty clusters of 90 never came back from a deletion of every pod

Found by an independent test of scale, by a model, and twice before by our own runs. [The earlier attempts](../forty-clusters-on-one-machine.md) mended sealed gateways, and left this.

**How it showed.** `fleet_hands_its_hosts_back` at 40 × 90 took all 32 cores from the deletion on, and had freed no host four minutes later. Every member was running again after 3 s.
Ports, memory and thread ids didn't run out. The refused connections in its log are from after the script had stopped the installation.

**Cause.** A false verdict made the work that caused the next. The restart kept some members off the processors for over 1.2 s, so their leaders closed their sessions, 22 at once in one cluster.
Each such verdict is sent to 90 members and 90 gateways, changes the epochs of 34 shards, and ends in copies. That gave 150 verdicts and 650 copies a second, for as long as we watched.
Stalls already had a budget, beyond which trouble counts as overload. Silence had none: it stretched only with what members reported, which a starved member can't, and a new leader has heard nothing yet.

**Fix.** Silence has that budget too. If over a fifth of the members have been silent within 3 s, and more than three of them are outside the two worst zones, the leader is as patient as it ever is.
A new leader waits up to 10 s for as many absent members.

| Build, one run each on an idle machine | Sessions closed for silence | 36 hosts safe to stop |
| --- | --- | --- |
| 226ebd8d | 22,463 | Not in 240 s |
| Coordinators spread over the hosts | About 12,000 | Not in 94 s |
| That, and a first form of the budget | 187 | After 56 s |

**A wrong guess.** Every cluster chose its lowest ids as coordinators, so five hosts ran all 200, and one had 22 of the leaders. We took that host's starvation for the cause. Spreading them made it worse by itself:
leaders that had time to judge did so sooner, and the collapse began before the deletion. We kept it, since the run that ended had it, and since one host's death cost every cluster an election. The budget wasn't tried without it.

**What is left.** On 6f9c3e53 the whole scene ran once, beside some builds. It freed 36 hosts in 76 s, moved 0.998 times the least bytes, and its rolling reboot copied nothing. The script still failed: besides 143 `UNCERTAIN` replies that it excuses,
eight came outside that window, and one of those had run. Every cluster answered after 23 s, in which the machine spent 668 s of processor time. Even idle, the 3,600 members take ten cores.

**Cost.** If that many members really freeze or are cut off in three or more zones at once, failover takes 10 s instead of 1 to 5. Processes that end are noticed at once, as before.

**Tests.** `crates/director/tests/model/starvation.rs`, `forty_clusters_on_the_same_hosts_seat_their_coordinators_on_different_ones`, and the script.
