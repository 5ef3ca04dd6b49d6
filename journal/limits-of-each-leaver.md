# Each leaver's own limits

## The problem

A hold is promised for members, but belonged to the cluster. One value, `requests.limits`, served every leaver. Any request's flags overwrote it, and any cancel cleared it. Requests join one operation, which
can last 30 days, so each pass guessed from five indirect signs whether a leaver was held. The hold's end was worked out afresh from the ledger and the time of day.

A model's independent tests and a review found eleven distinct ways in which that ended a hold or opened a window. Most destroyed the volumes within a second. None needed more than two ordinary requests, or one fault.

## The rule

Each leaver has a record with its cause and its limits. The records are among the cluster's requests, which the keepers save, and not in the ledger, which is lost with the store. The orchestrator alone writes them.

The options below were weighed by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is the record made? | When the request is accepted, and at the marking for a member that no request foresaw | Only at the marking: under a pause, a second request comes first and its flags win |
| Who writes it? | The orchestrator | The operator: that needs a new write, which 0.6.0 can't read, and an operator of 0.6.0 drops fields that it doesn't know |
| What does a later request do to earlier leavers? | It can tighten their limits. Only one that changes nothing else can loosen them, and a new rollout never does | Nothing at all: its reply lists all leavers beside "hold 24h". Restoring what a rollout found, at its cancel: that loses any limit given since |
| Which leavers skip the limits? | New members that a cancel or a lifted retirement takes back, decided once | Every member made in the same operation, as before. Or those "if the latest request is a cancel", which flips with the next request |
| What if two leavers' windows differ? | Copies run while all are open. A leaver whose window shares no hour is excluded after the others have drained | The latest wins, as before. Refusing the request: a cancel can't be refused. A pause for each leaver needs a new message to the coordinators |
| Who says that a hold has ended? | The orchestrator stores a reading of both clocks, and everyone goes by that | The operator's clock: if it were ahead, replicas would be read back before the hold's end |
| Does time with no orchestrator count? | No | Only the time of day could say how long it was, and a restart is when clocks are set |
| How does the orchestrator know that a leaver is dead? | It asks the coordinators, only for a `verified` in a cluster that has a hold | Taking the operator's word, which is what the check is there to doubt |

My first design stored the end, and pushed it later whenever running time had more left. But a clock that was two hours fast for five seconds would then have added two hours. So the readings are stored, and the end is worked out from them.

## What it costs

- A held cluster's record is saved every fiftieth of its shortest hold, between once a second and once a minute. A restart lengthens the hold by up to that interval, and by the time that it takes.
  With two upgrades and a rollback, a hold of 100 s ended 2 s after the time that 0.6.0 gave.
- A clock that is set back lengthens a hold by as much. `--hold 0s` still ends it.
- Each accepted request plans the roster once more. A change with no limits writes no record after its admission, so the end of an ordinary shrink waits for no extra save.
- The format is the same. The records are two JSON fields with defaults. 0.6.0 drops them and goes by `requests.limits`, which is still written, and now keeps the longer hold. A hold that has no record is
  credited once with the time since the ledger's `drained`, by the time of day, as 0.6.0 would have done at that moment.
- Beside an orchestrator of 0.6.0, an operator of this release finds no count, and so keeps the leavers until the two run the same release.

## The checks

`sim run --limits` has two people draw shrinks, retirements, labels, replacements, rebalances, undos, rollouts and cancels, with random holds and windows. Between them come crashes, jumps of the clock, lost stores with a late host,
deaths and maintenances. Its checks use only the replies and true time. No held member may be verified or retired, none may be drained outside its window, and with no limit lifted the change must end.

| Rule | Seeds that break a promise |
|---|---|
| The planner and orchestrator of 0.6.0 | 230 of 500: 179 by a hold, and 51 by a window |
| Without `LeaversKeepTheirLimits` | 43 of 150 |
| Without `StraysAreHeld` | 8 of 150 |
| Without `HoldsNeedRunningTime` | 4 of 150 |
| Without `WindowsTakeTurns` | 3 of 150 |

The first version of the rule passed 500 seeds, and then failed about one in 250. It put off only leavers that weren't excluded yet. But a later request can give an excluded leaver a window that shares no hour with
another's, and one of the two was then drained in the other's window. Such a leaver's exclusion is now lifted until its turn.

After a lost store, leavers that were drained long ago are marked again, and their window once let a late host's member drain. So leavers without data now count last.

A model's independent test of the first version found five more cases on real processes. [They are fixed](bugs/limits-of-other-leavers-and-clusters.md).

With those fixes, one of 3,000 fresh seeds failed, by a fault of the check. It had expected the spec's hold, although a rollout's `--hold 0s` stood in for that, and the reply had promised none.
