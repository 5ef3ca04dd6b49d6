# A rolling maintenance outlasts `--for`

**Found by** an independent test of other systems' bug reports, by a model.

**How it showed.** With a command that hung, a run with `--for 10s` was still silent after 70 s.

**Cause.** The commands had no limit, and each later stage had a whole new one.

**Fix.** A batch has one deadline, counted from the start of its maintenance. A command that outlasts it is named, and left running.

**Cost.** A batch whose stages each fitted `--for`, but not together, now fails.

**Test.** The script `rolling_maintenance_outwaits_its_limit`.
