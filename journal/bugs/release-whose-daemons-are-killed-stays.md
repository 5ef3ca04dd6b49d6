# A release stayed though its daemons kept being killed

**Found by** an independent test of upgrades, by a model.

**How it showed.** A new gateway that was killed every 5 s, as the kernel kills one that leaks memory, never went back to the old program.

**Cause.** A process counted its own crashes, and can't count a kill.

**Fix.** The agent counts the ends of a gateway or an endpoint by the rule for members, and gives the program up at the fourth in a row after similar runs. **It is open for agents and controllers.** Nothing of Ebb's sees them end, and counting their starts would take a few rounds of `ebb down` and `ebb up` for a bad release. The kernel's count of kills for memory might tell those apart, and wasn't tried.

**Cost.** A person who keeps killing one gateway at a steady pace sends it back too.

**Tests.** The scripts `release_whose_gateways_are_killed_stays`, and `release_whose_agents_are_killed_stays`, which is expected to fail.
