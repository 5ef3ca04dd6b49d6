# Machines that were replaced in turn stopped transactions

**Found by** a model's independent check of the promises, whose audit failed on it.

**How it showed.** Three machines died within a minute, with the cluster converging between. Nobody watched a key, yet old and new connections' transactions got `UNCERTAIN`.

**Cause.** An inquiry needs one holder of each ranking of the last minute, unless most have said that they passed their notes on. Only a holder that left alive said that. And every connection asked again, as if it were new, after each change.

**Fix.** Holders that outlive another say so too, 0.5 s and 2.5 s after the change. Their word names the ranking, so a late one can't count for the next change. It goes only to gateways that clients are sent to, since fifteen may be sending it.

Silence no longer stops an old connection that is pooled or follows no map. Its client takes no watch from one open connection to another. Sparing all old connections would have been wrong: ioredis and valkey-glide do just that when they move to their standby.

**Cost.** Two more letters from each ranked gateway to each that has clients, when the ranking loses one. Such a client's old connection is still refused once if two holders are silent just after a change.

**Tests.** The script of this name, and `growth_makes_old_connections_ask_again`. `holders_that_die_in_turn_stop_only_what_was_watched` and `silence_after_a_change_of_gateways_stops_only_a_connection_that_may_take_a_watch_over`.
