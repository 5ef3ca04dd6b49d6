# A seal leaves an idle ioredis connected

**Fixed for new addresses, and open for some seconds after a move.** It costs availability. No answer was wrong.

**Found by** `idle_clients`, which passes with release 0.5.0.

**How it shows.** A default ioredis starts from the endpoint of a new cluster, and is idle while its gateway is sealed. `ebb wait --hosts` returns, and the machine loses power. The client's next call
hangs, as on [any dead machine](ioredis-stays-on-a-dead-machine.md). `ss` shows its connection still established after the seal. Release 0.5.0 closes it, and the client starts afresh in 0.1 s.

**Cause.** The fix for [a stranded ioredis](spare-node-strands-a-new-ioredis.md) keeps a connection open if its client may know a spare node that it never used. `join_cohort` judges that at login, by whether
the gateway's own map for the address has a spare just then. But the endpoint shows ioredis no spares, so a client that started there is counted wrongly. The mark lasts as long as the connection.

A probe asked both for ioredis's map ten times a second. For 3 s after the cluster was created, the gateway's had a spare and the endpoint's had none. That is how long a former ranking counts.
The same held for 3 s after the address was moved.

| ioredis logs in | Connections that the seal closed | Next call after a loss of power |
|---|---|---|
| Just after the cluster is created | 0 of 5 | Hung in 3 of 3 |
| 8 s later | 4 of 4 | Took 0.1 s in 2 of 2 |

**A wrong guess.** A client that made a call within 3 s of the seal is also left open, since it may only be standing still. But the connection stayed open after 5.5 s of silence too, and 0.5.0 has the same rule.

**Options, all judged on paper.**

- Close it at a seal anyway. That brings back the wrong values and empty scans for a client that did start from a gateway.
- Count a login only if this gateway has shown a spare. The client may have had its map from another gateway, so this has the same fault.
- Show no spares in a new cluster. That would pass the script, and leave the same hang after a move.
- Have the endpoint tell the gateway of each ioredis that it sends there, and subtract those as stopovers are. This looks right, but needs a new message. A client that takes a map and never connects
  would then cancel a strandable neighbour, so it needs tests of its own.

**The fix.** A gateway that has just started takes it that it was away, and so showed every address its standby as a spare. But an entry of the table comes with a map that is at least as new. So an address
whose first entry came after a change of gateways can't have been sent by the ranking before it, and that ranking now gives it no spare. Its requests still wait for that gateway. This covers a new cluster, and a new address at any gateway that has restarted.

**Why the rest stays.** After a move, the spare is real. We worked the endpoint's message through: it mostly arrives after the login, so it could only be matched by address and time. An ioredis that takes a map and dies would then get a strandable
neighbour closed, and that one keeps wrong values. That trades a hang, which `socketTimeout` ends, for a wrong answer. Nothing that ioredis sends shows where its map came from, and it keeps a spare until its next redirect.

**Meanwhile,** set `socketTimeout`. With the manual's 40 s, the call succeeded after 40.3 s.

**Test.** `idle_clients`, and `a_gateway_that_has_just_started_shows_its_standby_only_to_addresses_that_may_have_been_there`. `seal_after_a_move_leaves_ioredis_connected` is expected to fail.
