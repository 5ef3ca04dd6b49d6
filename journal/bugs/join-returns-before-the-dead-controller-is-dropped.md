# A new controller was announced before the dead one was dropped

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Just after one of three controllers died, `ebb up --join` returned with four enrolled. Losing another then left no majority.

**Cause.** The command waited only for its own controller, and the leader drops a dead one after 3 s of silence.

**Fix.** While their number is four or six, the command waits until one is dropped, or the leader has heard all of them for longer than it takes to miss one.

**Cost.** Up to 3 s more for a replacement, and 1 s for `ebb up` with four live controllers.

**Test.** `a_dead_controller_is_gone_by_the_time_that_its_replacement_has_joined`.
