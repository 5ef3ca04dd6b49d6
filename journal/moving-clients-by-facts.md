# Moving clients by facts, not guesses

This is a design, and none of it is built.

Today's pilots guess what a client will resend and when. Replace them with facts that the new gateway has.

**Unit.** A *client* is a source address, since nothing else ties a nameless client's connections together. Neighbours then cost each other errors, never order. A name may narrow it to (address, library), which only spares errors. `proxy` connections hold no map and are outside this.

**One owner.** A gateway runs a cluster client's keyed request only while it holds that client's *tenure* (client, number). Any other gateway, standbys included, first asks the owner for it: the owner stops starting that client's requests, ends those under way, and grants number+1 with its watches. It grants only if it is sealing, or the ranking names the asker; otherwise the asker sends the client back as below. A dead or silent owner is succeeded after LONGEST_LIFETIME (its writes have expired by then), at once if its port refuses. An owner that stood still that long asks again before it serves. The grant is an acknowledged letter: no notice, map or MOVED leaves before the acknowledgement (slow_gateways...). This ends freed_host, spare_node, standby_reads and ioredis_once, and replaces barriers, ties and `Following`.

**Redirected writes.** From the grant on, the new owner keeps `touched`: the key hashes on which anything of that client has started there (a Bloom filter; a false hit is only an error). Before the old gateway answers a write with MOVED, it registers a *ticket* (digest, keys, sequence) at the owner and awaits the answer.
- If a key is touched already, or no answer comes within the client's wait, the old gateway says `UNCERTAIN not run`.
- At the owner, a request that matches a ticket runs only if its keys are touched by nothing except earlier tickets of the same connection. Otherwise `UNCERTAIN not run`.
- Any other request on a ticket's keys waits for the ticket, up to a timer, and then runs and touches them. So the timer decides only who gets an error.
- Tickets stay until used, or for a day, bounded; on overflow the old gateway refuses instead of redirecting.
- An equal new call can pass for the ticket, with the true resend behind it (equal_calls_swap_replies). So a used ticket keeps refusing its digest for the library's retry time, unless it came by the unlisted port, which proves it (keep the stopover as that kindness).
- A ticket per request makes long pipelines costly: register per read, and past 64 per connection refuse.
This ends first_pipeline, notice_splits, scan_then_rebalance, long_pipeline (later part touched first, so the earlier is refused), latecomers, redirected_transaction and unrecognized_ioredis.

**A refused client still moves.** Redirect a read if its connection has no refused or ticketed write on that key; send the notice; close when nothing is owed, with `Connection::dismiss`.

**Not covered.** idle_ioredis_runs_a_transaction_late is reordered inside the library before any gateway sees it: show ioredis no standby. Scans stay exempt from tenure.

**Order of work.** (1) acknowledged letters; (2) tickets + touched in moves/, under the connection simulator, deleting pilots' loss/overdue/twin rules; (3) tenure, deleting barriers. Gate on the next format. Cheap first step: refuse, never redirect, a pooled connection's write that arrives after its notice (4 scripts).
