# A slow gateway's hand-over reorders writes

**Found by** an independent test of stress and grey failures, by a model. Consecutive `INCR`s got 3129 and 2925.

**Cause.** The notice left after 300 ms, whether or not the successor had heard.

**Fix.** It waits for an acknowledgement, or until the connection is sealed. That delays each notice by a letter.

**Test.** The script `slow_gateways_hand_over_reorders_writes`.
