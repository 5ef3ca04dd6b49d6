# The clock by which credentials end

## The problem

A token's or an old password's end is stored as a time of day, and was judged by the orchestrator's clock. Countdowns hid that clock's jumps, but only within one run of one process. So
[a wrong clock at a start](bugs/one-wrong-clock-at-a-start-ends-an-overlap.md) ended a day's overlap in 3 s, and [a step back](bugs/set-back-clock-lengthens-a-gateways-token.md) added an hour to a token.
The fault model allows one wrong clock.

## Options

Only the last was built. The others fell on reasoning.

| Option | Verdict |
|---|---|
| Cap each countdown at the token's lifetime | Each restart grants the lifetime anew, and a fast clock still ends it |
| Store the time that is left | The time while the orchestrator is down wouldn't count, and every tick would write to the keepers |
| Ask the keepers only at a start | An end that was chosen under a wrong clock is then wrong by just as much. Our first plan had this flaw |
| Let the keepers correct the orchestrator's whole clock | That clock is the one witness against members that [all boot fast](time-of-day.md), and it dates windows and certificates |
| **A time for credentials alone: the orchestrator's, unless most keepers differ** | Chosen. Ends are chosen, judged and shown to ports in that one time |

## How it works

Each agent's report has its machine's time. The orchestrator takes the middle of the keepers' clocks, if its own is over 2 s from that. Of two keepers, both must be on the same side. Its own clock has no vote, since a
keeper may share its machine. A report that was held up looks like a clock that was set back, so a step back counts only after 5 s.

After a start, nothing is ended and no countdown begins until the keepers have been read. Ports are told that the time is unknown meanwhile. One that knew the time counts on, and one that has just booted refuses
whatever has an end. Showing them the orchestrator's own time would have let the endpoint, which boots with it, begin a wrong countdown.

The first version let the keepers overrule the orchestrator at any time. A test of the fix then ended every token with a lifetime, by setting two hosts of three ahead for 4 s. Once the keepers have confirmed a time, running time is therefore a third voice, and the middle of the three counts.
A suspension moves both of the others, and so still counts.

The same test booted an installation without half of its keepers, which were another cluster's hosts. The time stayed unknown, so a serving cluster refused its local gateways' tokens. Ports are now told the time as soon as most of the hosts that have been heard confirm it. Storing an end still waits for the keepers.

## Ties

A control machine that is also a keeper had [two voices](bugs/tie-of-clocks-ends-credentials.md) while another keeper was late. Waiting for that keeper was first rejected, since one wrong keeper would then stop every token. But a token with no end needs no
clock. So in a tie the keepers count as read, and the time as unknown. Other hosts can still break the tie by confirming the orchestrator's clock.

Going by the earlier of the two times would let a slow clock lengthen a token. Counting the orchestrator's vote only if no keeper shares its machine would spare some refusals, but addresses don't show that, so each report would need the boot's id.

## What it costs

A report is about 40 bytes longer. Polls last 0.5 s in place of 10 s until a second after the keepers were heard. Three fields of JSON are new, and 0.6.0 goes on as before without them.

## What is left

- At a start, a control machine that is also a keeper still has two voices in a gap of under a minute.
- At a start, most keepers' clocks overrule a right orchestrator's.
- An installation on one machine has one clock. Only its countdowns protect it.
- With most keepers away after a restart, a lone controller lets tokens read by its own clock.
- An end that 0.6.0 stored under a wrong clock moves by that error, once.
