# A rolling maintenance ends a colleague's

**Found by** an independent test of an on-call engineer's work, by a model.

**How it showed.** A patch run passed a host that somebody had taken for two hours, and then rebooted its neighbour. Writes stopped when she switched hers off.

**Cause.** A host had one deadline, with no owner.

**Fix.** Each token, and each rolling run, has a maintenance of its own, and the host's lasts as long as any. A run also ends those of runs that have died on its machine, so that it can be repeated after a failure. One holder for all of a token's runs was simpler, but the quicker of two runs would still have ended the other's.

**Cost.** A run that is repeated from another machine waits for the dead one's maintenance, until a person ends that. Two people who share a token share a maintenance.

**Test.** `a_host_is_in_maintenance_for_as_long_as_anybody_asks`, and the script `rolling_maintenance_ends_anothers`.
