# A write that got `UNCERTAIN` overwrote a later one

Found by an independent test of clients and gateways, by a model.

**How it showed.** The members were paused for 5 s. Writes got `UNCERTAIN`, the client's next ones went through another gateway and got `OK`, and
240 of 540 keys ended with the earlier value.

**Cause.** Order was kept only within one gateway's session, and a copy of a write could wait in a socket for any time.

**Fix.** Each answer carries the member's monotonic clock. From the last one, the gateway gives each copy of a write a time on that clock after which
it must not run, and never gives the write up before then. The clocks needn't agree, and the member's may be an eighth slower. A copy also says how far
that clock must have come, so a member whose machine was suspended learns of the lost time from the later write itself.

**Not covered.** A member's clock stands still, the member isn't replaced meanwhile, and the earlier write is held up in the network until after a later
one whose gateway first heard from the member afterwards. The simulator waives its check once a clock has stood still. A rule with no clock would refuse a
write whenever another gateway had written since the sender last heard from the primary. It wasn't built: slow gateways would starve on a hot key.
A client that hangs up gets no `UNCERTAIN`, and its write may still run until it expires.

**Cost.** The first write on a new link, or on one that was idle for over 30 s, takes one more round trip. Messages are about 20 bytes longer.

**Tests.** The simulator's fault `StuckWrite` and guard `Lifetimes`, `a_write_is_given_up_only_once_its_copies_have_expired` in the gateway,
`a_copy_expires_while_it_waits_even_if_only_a_gateway_has_seen_the_time_pass` in the member, and `regressions/wrong/kb16_uncertain_lands_later.py`.
