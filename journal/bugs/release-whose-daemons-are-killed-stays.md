# A release stayed though its daemons kept being killed

**Found by** an independent test of upgrades, by a model.

**How it showed.** A new gateway that was killed every 5 s, as the kernel kills one that leaks memory, never went back to the old program.

**Cause.** A process counted its own crashes, and can't count a kill.

**Fix.** The agent counts the ends of a gateway or an endpoint by the rule for members, and gives the program up at the fourth in a row after similar runs.

Nothing of Ebb's sees an agent or a controller end, so each start notes its time, and counts by the same rule. A start counts only if the machine's gateway or endpoint is still running, which rules out a reboot and `ebb down`, even by the `ebb` of 0.4.0.
It counts only once the upgrade is at rest, so that kills never undo one that is under way.

**Cost.** A person who keeps killing or restarting one such process at a steady pace sends it back too. An agent with no gateway running isn't judged.

**Tests.** The scripts `release_whose_gateways_are_killed_stays` and `release_whose_agents_are_killed_stays`. None kills a controller.
