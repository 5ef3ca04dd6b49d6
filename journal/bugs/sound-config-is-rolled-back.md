# A sound config is rolled back

**Found by** an independent test of the known bugs, by a model.

**How it showed.** Kills that ended sooner on one host than on another undid a `logLevel`.

**Cause.** A cured canary and two more kills elsewhere counted as proof.

**Fix.** The canary always gets the suspect config back, and only its own relapse counts.

**Cost.** A config that does get members killed is rolled back about three kills later.

**Test.** The script `sound_config_is_rolled_back`.
