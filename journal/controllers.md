# Several controllers

## Problem

Everything but the databases hung on one machine. Without it nothing could be paused, no deleted pod came back, and new
clients had no endpoint. The target was to lose the leading machine in mid-shrink, serve commands again within 5 s, and
finish at most 10 s late.

## What is replicated

| Option | Against |
| --- | --- |
| Requests, with a core on every controller | The core reads the time, a random generator and the coordinators. All three would have to go in the log, with every heartbeat, and each change to the planner would be a change of log format |
| **The core's entries, with a core only on the leader** | A new leader has to restore a core first |

The second makes a change of leader the same thing as a restart, which the core, the agents and the operator already
survive and the simulator already tests. Tickets need no term in them: they live in a core, and a core ends with its term.

A lone controller keeps its redb store, and does not run Raft with one voter. So old homes open unchanged, and the default
avoids the rule for a sole voter whose mark went with a reboot, which has to wait for others that don't exist. The price
is a second way to save, which is one closure, and a switch from the first to the second that runs once.

Raft runs on a thread apart from the core. Admitting a rollout of 40 clusters is one long decision, and heartbeats must not wait for it.

## One rule for stale leaders

We began with a list of requests that write nothing and still need a confirmed leader: a ticket, leave to delete a folder,
the operator's empty batch. A list like that goes out of date. Instead the HTTP layer confirms the lead for every request as it arrives, by a round
of heartbeats that concurrent requests share. It writes nothing and reads no clock.

## Finding the leader

| Option | Against |
| --- | --- |
| Try the next address after a timeout | A machine without power closes no connection. A watch is a 10 s long poll, so the timeout is either too slow or fires on healthy leaders |
| Followers relay everything | The client still hangs when the follower that it chose is the one that dies |
| **Keep a question open at every other controller: answer when you lead** | Two more idle connections for each agent and gateway |

With the last, a client gives up on a leader exactly when there is another, and a frozen leader costs no more than a killed one.
At first a follower held the question even if the caller's list lacked the leader, so a home that had been idle through a replacement never found it.
A follower now answers at once when it knows an address that the caller doesn't.

Relaying remains for browsers and Prometheus, which know one address. So does a kubeconfig, and `kubectl` failed once that machine was gone.

| For `kubectl` | Verdict |
| --- | --- |
| A context for each controller | Built first. A person has to find out which is alive |
| A DNS name for all of them | Ebb can't supply one, and a machine without power costs a share of the dial's timeout on each call |
| A wrapper, `ebb kubectl` | It isn't plain `kubectl`, and other tools that read a kubeconfig gain nothing |
| **A credential plugin that starts a local tunnel** | A plugin can't change the server, but it runs before the first connection. The price is a process, and a kubeconfig that belongs to one machine |

The test freezes each of the three original machines in turn, replacing each, and uses one kubeconfig throughout.

When the operator and its agent were frozen together with the leader, the operator ran again elsewhere after 5.7 s: an election, and then the 5 s after which a silent host counts as gone.
The shrink then finished unaided.

After a restart the core waits up to 5 s for every host to rejoin, in case its store is an old copy. When the leader's machine also ran an
agent, that wait alone would miss the target. A controller that has followed a leader for longer than that wait knows that the store has been checked, and skips it.

## Figures

These are from a debug build, on one 32-core machine that other work held at a load of 400 to 1,600, with homes in memory.
They are whole `ebb` commands, with the start of the process and its TLS handshakes.

| | One controller | Three |
| --- | --- | --- |
| `ebb get clusters`, median of 31 | 25 ms | 62 ms |
| `ebb pause` or `resume`, median of 32 | 46 ms | 82 ms |

| From the fault until a command has succeeded, 4 runs each | Seconds |
| --- | --- |
| The leader is killed | 0.82 to 0.98 |
| The leader is frozen | 0.81 to 0.91 |
| The leader and an agent are frozen | 0.84 to 0.94 |

Nearly all of that is the 0.7 s for which followers bear a silent leader.

A shrink from 10 to 6 members under checked load, with every pod deleted 1.5 s in, took 13.3, 5.1 and 4.8 s. With the leader frozen just
before the deletion it took 4.6, 4.7 and 4.5 s. The 13.3 s, with no controller at fault, was not traced; in another run as slow, one leaver's last copy stood still for 8 s.

We also ran 26 random faults in 80 s against one writer and one reader: kills, freezes, an emptied log, an emptied folder, and an old log with and without its mark.
Of 560 writes, 554 were acknowledged and 6 were under way when their leader died. None of 928 reads failed, or missed an acknowledged write.

## Who the controllers are

A controller's id is a hash of its address, so one with an empty disk knows who it is without asking. The price is that an address can't change.

The obvious replacement, add one and then remove one, leaves four voters with one dead if the second step is forgotten, and those survive no further loss.
So the leader drops a silent controller whenever the number is even. With an odd number it drops none, since that would gain nothing.

A lone controller started from an old or empty home is the dangerous case, because it needs no one's vote. Every client that knows of several controllers says so
in each request, and so does every Raft message. At the first such word a lone controller steps aside. An old store takes no command until its hosts have rejoined or been silent for 5 s, and an empty one has no host to act on.

## Endpoints

Each controller's machine serves every endpoint on one port, and the leader changes the address that is given out only when its controller is gone. We first let
each machine publish its address whenever a cluster had none. All three did so at once and the last won, so `ebb endpoint` could print an address that was
closed a moment later. Publishing is now a compare-and-set.

## The ledger

Events were already a ring of 10,000. The ledger is kept whole, but each decision copied all of it, and each new watch went through all of it. Both now read only
the newest record of members that have volumes. `cargo bench -p ebb-orchestrator --bench ledger`, here in the debug profile:

| Records in one cluster | A snapshot, before | After | A watch's first copy, before | After | A start or a change of leader |
| --- | --- | --- | --- | --- | --- |
| 10,000 | 7.8 ms | 0.025 ms | 2.1 ms | 0.011 ms | 28 ms |
| 100,000 | 78 ms | 0.029 ms | 24 ms | 0.013 ms | 0.27 s |
| 1,000,000 | 779 ms | 0.037 ms | 293 ms | 0.019 ms | 2.8 s |

"Before" is the old scan, timed on the same data. The last column, memory and the size of a checkpoint still grew. Shrinking all of 40 clusters from 90 to 54 writes 7,200 records.

| Option | Verdict |
| --- | --- |
| Keep only the newest records | `ebb ledger` promises every record ever written |
| Decode old rows only on demand | Each checkpoint would still hold them all as JSON |
| Write old records to a file beside the log | A second thing to replicate, and to lose |
| **Pack each 256 closed records into one compressed row** | It is stored and replicated like any other. A page lists its destroyed members in the clear, since adoption asks about those |

| Records | Stored, before | After | A start or a change of leader, before | After |
| --- | --- | --- | --- | --- |
| 10,000 | 2.7 MB | 0.23 MB | 35 ms | 1.4 ms |
| 100,000 | 28 MB | 2.4 MB | 281 ms | 16 ms |
| 1,000,000 | 280 MB | 25 MB | 2.9 s | 162 ms |

That is the same benchmark and profile, at a load of about 100, with random times and nonces added. The cost is still linear, but a million records is 139 shrinks of the whole fleet.
