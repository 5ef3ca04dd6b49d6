# An upgrade turned finished watches into lost ones

**Found by** an independent test of clients, by a model.

**How it showed.** Clients closed just after a watched `EXEC`, and a live upgrade followed. Up to a minute later, 20 of 20 unrelated transactions on those slots got `UNCERTAIN`.

**Cause.** A [note](../notes-of-watches.md) listed such endings like open watches. Once its author was gone, they stopped any transaction for a day.

**Fix.** A note lists them apart, with how each ended. They lapse when the note is 30 s old.

**Cost.** A note grows with each such ending of the last 30 s, which wasn't timed. A gateway that restarts within 10 minutes counts the 30 s again.

**Test.** The script of this name, and `an_end_that_may_be_no_fault_stops_no_more_after_its_gateway_restarts`.
