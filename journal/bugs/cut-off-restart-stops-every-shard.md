# A restart behind a partition stopped every shard

**Found by** an independent test of the known bugs, by a model.

**How it showed.** A healthy cluster needed `ebb recover` once a cut healed.

**Cause.** One coordinator began a lineage by its timer while the other two elected a leader in the old one.

**Fix.** The quorum [waits for a person](../waiting-for-a-person.md), and voters that have echoed a claim hold no election with a forgotten one.

**Test.** `regressions/outage/cut_off_restart_stops_every_shard.py`.
