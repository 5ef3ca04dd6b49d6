# A second watch fails in an outage of the members

Found by a model's independent test of [an earlier fix](members-outage-fails-local-transactions.md). With every member down for 2 s, 2 to 9 of 12 concurrent `WATCH`es at one local gateway got `UNCERTAIN not run`. 0.6.0 passes.

By the code, notes spread one round at a time, and the gateway's own save counts only when a round ends. A watch that comes during another's round is therefore counted after its first time limit, and never gets the longer one.

It is open, and no fix has been tried. Test: `second_watch_fails_in_a_members_outage`, which is expected to fail.
