# With most coordinators' logs lost, `status` didn't name `ebb recover`

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Two of three coordinators came back on empty or old disks, with no reboot. `status` said that it needed two of them to answer, though all three did, and
suggested a log that said nothing.

**Cause.** The orchestrator asks each leaderless coordinator about its log, but kept only whether it suspected an old disk, which takes a reboot.

**Fix.** It also keeps whether the log is gone or known to have lost writes. If that is so of most voters, `status` names them and suggests the dry run, after any member that
should be brought back first.

**Cost.** One more field in a coordinator's answer.

**Test.** The script of this name, also with `--restore`, and `with_every_coordinators_log_lost_the_map_is_rebuilt_from_what_members_hold`.
