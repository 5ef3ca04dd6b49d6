# The independent check

The simulator and the fault tests were written with the code, and could share its misreadings. So [`audit/`](../audit/README.md)
was written from the design, the interface and the docs alone, in Python, with its own client and checks. The crates
were read only after its first run.

## Choices

- **One search for every command.** Checks by kind (registers, counters) are linear, but can't judge `MULTI` or `IFEQ`
  mixed with deletes. A depth-first search over three keys under one hash tag judges them all. Groups are retired
  after 250 operations or 3 unknown outcomes, and no search has used up its budget.
- **A hand-made fault in a record isn't enough.** All 30 that `plant.py` plants are caught, but that only tests the
  checks. Builds with a guard switched off test whether the run ever reaches the fault:

| Switched off | Result |
|---|---|
| The fresh proof and the ticket | `proof` failed for 6 of 18 volumes |
| Waiting for all three copies | `three-zones` failed for 14 of 15 writes. `pipeline-order` failed too: a read that is run again relies on no later write having been acknowledged |
| The confirming round | **Passed at first.** Readers timed out on other keys and dropped their maps. With a scene that keeps readers on a deposed primary, `linearizable` failed for 4 groups |

## Runs

Release builds, on a shared 32-core machine. No run broke any of the first four promises, or failed to converge.

| Seed | Commit | Seconds | Answered | Volumes destroyed | Broken |
|---|---|---|---|---|---|
| 2 | 8ea7b92 | 150 | 181,460 | 42 | `progress` |
| 3 | 8ea7b92 | 120 | 106,564 | 27 | `progress` |
| 4 | 8ea7b92 | 120 | 153,804 | 30 | |
| 5 | 6fffc88 | 180 | 211,733 | 58 | |
| 6 | 6fffc88 | 180 | 175,299 | 36 | |
| 7 | 6fffc88 | 180 | 163,897 | 46 | `serves` |
| 8 | 8834e9e | 180 | 182,116 | 43 | `converges` |
| 9 | 8834e9e | 180 | 214,082 | 49 | |
| 10 | 786b0f5 | 140 | 159,946 | 34 | |

## What it found

- **`bytesMoved` fell to 0 whenever the database was down** (seeds 1 to 3). Status had no observation, and showed
  defaults. It now shows the last figures. An orchestrator that has itself restarted has none, and the check allows that.
- **The endpoint led clients to a member that was cut off** (seed 7). Failover took 1.1 s, yet for 20 s every new
  client got that member's old map. The endpoint always tries the highest address first, and any member that answers
  `PING` will do. No answer was wrong. This is not fixed.
- **`wait` returned just before a failover** (seed 8). Three zones were thawed, and `wait` saw convergence 70 ms later.
  The next status had 11 shards on stand-ins. The likely cause is stall reports from during the freeze, arriving
  late; that isn't confirmed. The check was left as it is, so it can fail this way again.

## Its own mistakes

- Seed 1 showed a history that was not linearizable. The client had sent a large value's digest as an `IFEQ` operand,
  and the model took the digest for the value.
- `progress` first compared a finished operation's count with the 0 of a request that had just been accepted.
