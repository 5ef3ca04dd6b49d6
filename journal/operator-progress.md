# Judging the operator by its progress

**Problem.** The operator counted as present while its watch was open. Cut off from the members, it had not even marked a leaver after 100 s. On a hung disk it blocked in a log line.
And when every pod was deleted, its next pod went to the first host by name, so that host's hung disk kept the cluster down for 32 s.

| Option | Verdict |
| --- | --- |
| Move it when no pass ends | A proof may rightly take half a minute, and a cluster that is down fails every pass wherever the operator runs |
| Let the orchestrator carry its calls | Cures one fault, and puts every observation through one process |
| Log without blocking | Cures another, and leaves it on a host that can't restart it |
| A standby on another host | Quickest, but one more process to fence, and it too is deleted with every pod |
| **It reports which clusters don't answer it, and the orchestrator asks those itself** | Chosen. Only a difference between the two says that the host is at fault |

Each report first makes an empty write to the log, which blocks on a frozen file system as a log line would. So an idle operator is moved too.

The limit fell from 30 s to 4 s. On overloaded machines that could chase the pod around for ever, so it doubles with each move in a row. No probe can find a disk that hung
2 s ago, so a new pod goes back where the last one worked, and gets 2 s to start.

| Script | Before | After |
| --- | --- | --- |
| `operator_lands_on_a_hung_disk` | Writes after 32 s | After 1 s |
| `cut_off_operator_is_never_moved` | Not begun after 100 s | Replaced in 21 s. It took 16 s with the operator elsewhere |

These are single runs on a busy machine, and an idle one later gave the same. In a further run on the busy one, the cut-off operator ran on another host 5.0 s after the request. Reports come every 0.4 s in place of 2 s. Nothing changes on the write path.

## Clocks

A search for every reading of the time of day found two more decisions that compared machines, after [the operator's and the agents'](config-that-kills-late.md#clocks).
A rolling maintenance used the command's clock. And a controller that took the lead read the last leader's dates by its own clock. Shifting every stored date was the alternative, but a forgotten field
would be a bug. So the new leader counts on from the old one's time, and closes the gap at a tenth of real time. The price is that a clock that was years wrong stays so until all controllers restart together.

Lineages and gateways' generations start from the time of day, but only as a floor under numbers that peers correct. A few displays still use the local clock.

## Events

The orchestrator judges each cluster once a second, and records a change of its state, its safety or its number of sidelined members. The operator already has an observation, but it keeps no state, and dies in just the
incidents that matter. The cost is a second observation of each cluster a second. A state that lasts less than that can be missed.
