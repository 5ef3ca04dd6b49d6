# A rotation is lost with its leader

**Found by** an independent test of access guards, by a model.

**How it showed.** `ebb ca --rotate` exited 0, the leader died, and the old key stayed.

**Cause.** Followers copy the authority once a second.

**Fix.** The command returns once most controllers have the key, or exits 1 after 10 s.

**Cost.** It takes up to 2 s.

**Test.** The script `rotation_is_lost_with_its_leader`.
