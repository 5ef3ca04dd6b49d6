# `retire` took a zone's last usable host

**Found by** an independent test of the operator, by a model.

**How it showed.** The zone's other host had a failed disk. The retirement was accepted and couldn't start, and then no
dead member was replaced in any zone.

**Cause.** Admission ignored failed disks, and placement didn't. Any obstacle held the whole plan.

**Fix.** `Host::takes_members` serves both. A retirement, a growth or a replacement that needs such a zone is refused.
An obstacle that arises later, from disks or from lack of room, no longer holds the replacement of lost members, and
`status` advises adding a host where that is the lack.

**Cost.** Requests that move no member are still accepted while a zone's disks are all failed.

**Test.** `no_request_is_accepted_that_needs_a_host_where_every_disk_has_failed`,
`the_dead_are_replaced_while_a_change_is_held`, and the script `retire_takes_last_usable_host`.
