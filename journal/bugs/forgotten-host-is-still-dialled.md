# A forgotten host was dialled for a minute

**Found by** a model's independent test of reports.

**How it showed.** Twenty connections were refused in 20 s, 15 s after a forgotten host's cluster had shrunk.

**Cause.** A gateway that has left the ranking says every 10 s that it has passed its notes on. For a minute, it told every gateway of its former rankings, even dead ones.

The rate suggested a timer of 1 s, and the endpoint's probe had one, but that reached a live gateway. A capture showed bursts of ten: five gateways, with two tries each.

**Fix.** It tells no former gateway that has refused a connection, since a later process there never had the old ranking. One that is only silent is still dialled for that minute.

**Cost.** None.

**Tests.** `nobody_dials_removed_members` and `a_gateway_that_has_left_stops_writing_to_one_that_is_gone`.
