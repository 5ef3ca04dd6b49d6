# `--switched-off` counted for members that were reported running

**Found by** an independent test of the replication core, by a model.

**How it showed.** Seven zones were cut three from four, and a person wrongly called the four switched off. Their agents said otherwise, but the four lost their weight, and the three took writes again.
The command said only that no shard needed recovery.

**Cause.** Only the plan compared the flag with the agents' reports. The leader was sent every name, and with no stuck shard there was no plan.

**Fix.** `GivenUp::switched_off` says whom the flag counts for, to the plan and the leader alike. The command prints who was declared off, and who wasn't.

**Cost.** Just after a machine goes off, its host still counts as ready. The command then says so, and must be run again.

**Tests.** `a_member_that_its_agent_reports_running_is_not_declared_switched_off`, and the script of this name.
