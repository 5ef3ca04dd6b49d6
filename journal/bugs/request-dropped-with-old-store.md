# A pause that one host had saved went with an old store

**Found by** an independent test of upgrade and recovery, by a model.

**How it showed.** A shrink was paused while only one agent ran. That host went away, the store was put back, and four
volumes were destroyed.

**Cause.** A command was content with one host's label, while a restarted orchestrator went on without any number of
silent hosts. The two sets didn't have to meet.

**Fix.** A command waits for labels in 3 zones, and warns if it gets fewer. After a restart, no leaver is verified or
destroyed while hosts in 3 zones have yet to show their labels. So a request that drew no warning is always seen first.
A pause also goes straight to the coordinators, who are asked about it whenever a host stays away after a restart. Any
other request that drew the warning can still be lost. Waiting for every host was rejected, because one dead host would
then hold all removals after any restart.

**Cost.** A command takes 2 s when fewer than 3 zones can save it. With hosts away in 3 zones across a restart, removals
wait until one zone is back or its hosts are forgotten. If a host stays away, a resumption that the coordinators had yet
to hear of must be repeated.

**Later.** This fix gave way to [the record of requests](../record-of-requests.md).

**Test.** `no_volume_goes_while_hosts_in_three_zones_may_know_of_a_later_request` and
`a_pause_holds_without_the_operator_and_says_how_far_it_was_saved` on real processes.
