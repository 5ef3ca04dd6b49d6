# A folder was deleted just after two zones froze

**Found by** an independent test of the operator, by a model.

**How it showed.** Two zones froze after a leaver's last proof. 0.4 s later its agent asked whether it might delete the folder, and did, while some of
its shards had one live copy.

**Cause.** The orchestrator's last look used the coordinators' heartbeats. A zone that freezes, is cut off or loses power closes no connection, so its
members counted as up for another second or more. The simulator gave that look an old observation too, and checked only the proof's age.

**Fix.** Both of an agent's questions now wait for a round of pings that began after the question came. The second follows the move of the folder,
so every witness has answered after the act. `last_look` in the orchestrator's core says which evidence a request needs, for the process and for the
simulator alike.

**Cost.** Two rounds of pings for each deletion, which agents that ask together share. In a cluster so overloaded that members can't answer a ping
in about a second, folders wait.

**Test.** The simulator requires that the holders of a proof have run since the folder was moved. Its scheme `ZoneDropsInDeletion` freezes a zone at
that moment, and breaks the promise with the guard `WitnessesAnswer` off. The script is `regressions/loss/volume_goes_while_zones_are_frozen.py`.
