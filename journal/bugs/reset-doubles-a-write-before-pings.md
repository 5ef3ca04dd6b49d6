# A reset doubled a write that pings followed

**Found by** an independent test of the clients' fixes, by a model, as a lead.

**How it showed.** A pipeline of an `INCR` and 900 `PING`s was sent again after a reset, and counted twice.

**Cause.** [A short part ends a pipeline](reset-doubles-a-long-pipelines-head.md), and a part was measured only up to its last command on keys.

**Fix.** Every command counts.

**Cost.** None that we know of.

**Test.** The script `reset_doubles_a_write_before_pings`.
