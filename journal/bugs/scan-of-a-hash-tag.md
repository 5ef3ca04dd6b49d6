# A hash tag's scan at its slot's node missed the keys after a move

**Found by** an independent test of clients and gateways, by a model.

**How it showed.** `SCAN 0 MATCH {tag}*`, sent only to the node that the client's map had for the tag, returned nothing for 53 of 200 tags after a growth.
A scan of every node with such a pattern gave each key twice, even on a new cluster.

**Cause.** A gateway answered such a pattern only if the slot was there now, or if it was the scanner.

**Fix.** Every gateway sends the page to the slot's primary, which returns nothing only if the slot can't ever have been shown at the one that asks:
the shard is in its first epoch, and the primary's own gateway has never been absent. A gateway that doesn't know a primary's gateway shows those slots
at itself, and answers for any slot from then on, as it does after a restart. The page now reads only the slot, and not its whole shard.

**Cost.** Once a slot's shard has had a second epoch, a scan of every node with such a pattern gives its keys once for each node. `regressions/wrong/tag_scan_repeats_after_a_move.py` is expected to fail.

**Why no answer removes the repeats.** After a growth from 5 members to 8, one redis-py client kept its old map and scanned a tag at its former owner alone. Another loaded
a new map and scanned every node. For each of the 7 tags whose former owner was still in the map, the two sent that node the same bytes, from the login to the last page.
So it must give both the same answer:

| Answer | The old map, at one node | The new map, at every node |
|---|---|---|
| The keys, or a redirect to them | Right | Repeats, since the present owner must answer too |
| Nothing | Misses keys, with no error | Right |
| An error | Fails | Fails on a healthy cluster, and so does every retry |

The first does the least harm. Only the map could tell the two apart. That takes a new port for a gateway each time that it loses a slot, with all the old ones kept open, or maps
that never follow a move, so that new hosts' gateways would get no clients.

**Attempts that failed**, on paper. A gateway's own record of the slots that it has had would repeat less. But it may skip a view that another gateway has
shown to a client, and then it misses keys. Only a record kept by the coordinators would be both sound and small.

The first form of the fix had the other gateways say at once that they had no keys. An independent test of the fixes, by a model, broke that: when the slot's own
gateway stopped, redis-py retried with a new map but kept the replies that it had, so the stand-in was never asked again. They now give an empty first page, and
decide on the second, when the client's first round is over. The script `tag_scan_misses_when_a_gateway_stops` shows it.

**Test.** `a_hash_tags_scan_at_the_node_of_an_old_map_misses_no_key`, which fails on 02cd9fd, two tests of the slot map, and the script
`scan_of_a_hash_tag`.
