# Crashing real processes at an exact step

The simulator crashes a shrink before and after every effect, but it doesn't run the agents, the sockets or the
files. So each ledger stage and each step of a coordinator change also has to be hit on real processes.

## The problem

The steps are too close together. In one shrink's ledger, `excluded` came 16 ms after `marked`, and `destroyed` 42 ms
after `verified`. Some of the states that matter most never show in the ledger at all: the coordinators have retired
a member, and the operator has not yet written that down.

## Options

| Option | Verdict |
|---|---|
| Watch the ledger, and kill on seeing a stage | Not built. A test that is descheduled for 20 ms hits a later step and still passes, so it would prove less than it claims |
| Let the operator run in slices, between `SIGCONT` and `SIGSTOP` | Not built. It has the same flaw, and can't reach the steps inside the coordinators |
| Stop after the Nth effect | Not built. The count shifts with retries, and a failure wouldn't name its step |
| Named breakpoints | Chosen |

`ebb_breakpoint::reach("retired")` stops the process with `SIGSTOP` if a file of that name is in the folder that
`EBB_BREAKPOINTS` gives. The test then decides what dies. Arming by file, not by variable, lets a test create its cluster
first, and removing the file makes each breakpoint fire once. A step that is never reached fails its test. Release builds
have no breakpoints.

## Result

`crates/cli/tests/shrink_crashes.rs` has 15 steps: 10 in the operator and 5 in the coordinators' leader. At each it kills that
process alone, and in a second shrink every process. All 30 shrinks ended as an undisturbed one does, on their first
run; the file took 22 s on a busy 32-core machine. It found no bug.

The first breakpoint was not exact. It used `kill(getpid())`, which Linux may hand to another thread while the caller
runs on. On 2 cores the operator got as far as sending the deletion, 4 ms past `proved-again`. It now uses `raise`, which
signals the calling thread.

The other processes run on for the few milliseconds between the stop and the kill, so only the stopped process is caught at
an exact step. A killed process also loses no unsynced write. The simulator covers both.
