# A taken port made `ebb up --controllers 5` refuse itself

**Found by** a run of the tests on 2 cores, and traced by a model.

**How it showed.** `ebb up --controllers 5` exited 3 with "5 controllers are running, which is the most".

**Cause.** `ebb up` chooses a port, adds the controller under that address, and then starts it. If another program has taken the port by then, the controller moves, and `ebb up` adds it again. The leader counted the first entry as running, because it gives each new entry a second to be heard. A new leader gives every controller that second too, so by the code it also refused the replacement of a dead one.

**Options.** Handing the bound socket to the new process would close the gap, but not after an `ebb up` that was interrupted there. Counting only the controllers that have been heard would let two joins at once make six.

**Fix.** The leader refuses only when it hears five others. While one that it hasn't heard may still be running, it answers `Conflict`, and `ebb up` asks again. The abandoned entry is dropped after 3 s, like any controller that never arrives.

**Tests.** `the_fifth_controller_takes_another_port_if_the_one_chosen_for_it_is_taken` in `crates/cli/tests/controllers.rs`, and the script of this name. Both failed before the fix.
