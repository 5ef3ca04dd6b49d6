# A kept token file stops an agent on a full disk

**Found by** an independent test of upgrades, by a model.

**How it showed.** `ebb agent` exited 1 at each start, so its members served no reads.

**Cause.** Each start wrote the token's path back into the settings.

**Fix.** A host that has an identity starts without the token if it can't write that.

The script then still failed now and then, and so did its control, on 0.4.0 too. A restarted member logs new epochs before it serves, and its log had only what happened to be left of its last growth. Each log now keeps 256 KiB allocated past its end.

**Cost.** That space, for each open log.

**Test.** `a_log_always_has_room_set_aside_for_its_next_frames`, and the script `kept_token_stops_an_agent_on_a_full_disk`.
