# An upgrade took down a cluster that had been recovered several times

**Found by** an independent test of the rebuilt `ebb recover`, by a model.

**How it showed.** 02cd9fd recovered a quorum three times, the last from no log while a former coordinator was down. After the upgrade no coordinator led.

**Cause.** That release counted lineages from 1 again after a restart from no log, so the former coordinator's idle log had a higher one than the live quorum. Members now
tell each other of the highest, and every voter set its log aside.

**Fix.** The released versions' lineages are the small ones, and have no order. A node with such a log and no vote in it tells nobody of its lineage, and gives way to the
one that it hears of. That also lets it be seated again, which on 02cd9fd deposed the quorum.

**Cost.** None. A cluster that 02cd9fd recovered 16 times in a row isn't covered.

**Test.** `a_former_voters_log_of_an_earlier_releases_lineage_deposes_nobody` in the consensus crate, and the script, which needs a build of 02cd9fd.
