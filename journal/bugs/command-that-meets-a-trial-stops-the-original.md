# A command that met a trial copy kept the original from starting

**Found by** a model, by accident, while it wrote a script for [the laptop's bug](laptop-of-a-trial-deposes-the-original.md).

**How it showed.** A stopped home with a lone controller was copied, and controllers were added to the copy, at the original's address. After one `ebb status` in the original's home, that needed `--recover-controllers`.

**Cause.** A command saved the controllers that it heard of in its home's list, which the home's controller believes. By the code, it would save a trial's lineage too.

**Fix.** On a control machine, only the controller, the endpoint and the agents write that list. They don't run while a copy has their address.

**Cost.** A command on a stopped control machine no longer remembers new controllers for the next one.

**Tests.** `command_that_meets_a_trial_stops_the_original`.
