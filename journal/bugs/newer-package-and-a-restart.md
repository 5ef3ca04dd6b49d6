# A newer package and one restart blocked the upgrade

**Found by** a model's independent test of backups and upgrades.

**How it showed.** A restarted agent was refused. A restarted orchestrator ran the new release unasked, and `ebb upgrade` then asked for the program that the package had replaced.

**Cause.** A home kept its program only from its first upgrade on.

**Fix.** A home keeps the running program once its file has been replaced. Agents and controllers look twice a second. `ebb up` and `ebb agent` also look at the home's processes, which covers a quick restart, and a running 0.6.0.
`ebb down` forgets it, so stopping everything and then changing the program works as before.

A copy at the first start would need no looking. But it is 90 MB for every home, and 90 GB for a test with 1,000 agents. A hard link is refused for root's file, and would void every process's cached hash of it.

**Cost.** The first such restart copies one program and hashes four. At a load of over 150 on 32 cores, an agent was back after 6.1 s in place of 1.6, and once missed the script's 10 s.

A machine that reboots within about a second of the install still starts the new program. So does one that reboots while it runs 0.6.0, or that gets the package while its service is stopped.

**Tests.** `newer_package_and_a_restart_block_the_upgrade` and `newer_package_and_a_reboot_block_the_upgrade`.
