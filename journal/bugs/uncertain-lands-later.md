# A write that got `UNCERTAIN` overwrote a later one

Found by an independent test of clients and gateways, by a model.

**How it showed.** The members were paused for 5 s. Writes got `UNCERTAIN`, the client's next ones went through another gateway and got `OK`, and
240 of 540 keys ended with the earlier value.

**Cause.** Order was kept only within one gateway's session, and a copy of a write could wait in a socket for any time.

**Fix.** Each answer carries the member's monotonic clock. From the last one, the gateway gives each copy of a write a time on that clock after which
it must not run, and never gives the write up before then. The clocks needn't agree, and the member's may be an eighth slower. A copy also says how far
that clock must have come, so a member whose machine was suspended learns of the lost time from the later write itself.

That failed if the member's clock stood still and the later write's gateway first heard from it afterwards, and the simulator waived its check then.
So a fence that needs no clock was added (`replication/src/overlay/fences.rs`). A copy runs only if its gateway still wanted it after every write of other gateways
that has run on its slot had arrived. Otherwise it is refused, and a gateway that still waits sends it again. Alone, that rule would starve a distant gateway on a
hot key, so a refusal also makes writes that arrive later wait for the next copy, for a second at most.

**What still needs a running clock.** Only the order against later writes to *other* slots, which the lifetime gives. Another shard's primary hears nothing of the
later write. That is [outside the fault model](a-clock-that-stood-still.md).

**The attempt with no clock, which caused an outage.** A late write can be seen to be late only by a request that ran on its own slot after it was given up. With none, it may as well have
run before the later write. So reads were made to raise the fence too, and to wait at the member behind a refused write's claim, for 2 s at most. That passed the test, and 2,000 seeds with a check to match.
On real processes, with debug builds on a busy machine, one client raised a counter that two others read through other gateways:

| The writer's round trip to the member | Without the attempt | With it |
|---|---|---|
| Local | 810 writes a second | 710 |
| 1.5 s | 10 writes in 15 s, and reads within 0.02 s | 5 writes, and reads wait up to 1.5 s |
| 2.5 s | 6 writes in 15 s, and reads within 0.02 s | No write gets through, and reads wait up to 2.1 s |

No length of claim avoids that. With no clock, a member can't tell a distant gateway that still waits from one that has given up. So it must either hold the slot's reads for that gateway's round trip, however long,
or let them overtake its write each time. And redis-py's 4.5 s don't cover two such trips. A slow network is within the fault model, and a clock that stops is not, so the attempt was left out.
`regressions/outage/distant_writer_beside_readers.py` guards against it.

**Cost.** One more round trip for the first write on a new link or one that was idle for over 30 s, for the first write in an epoch, and for a write that races with another
gateway's on its slot. The last also waits for one more commit. A gateway that dies just then holds that slot's writes up for a second. Messages are about 30 bytes longer.
One key that six gateways raised at once took about a third fewer writes, and each gateway got an even share.

**Tests.** The simulator's fault `StuckWrite`, which now suspends every member too, with no waiver: 16 of 200 seeds fail with the guard `WriteFences` off, and 5 of 800 with
`Lifetimes` off. The tests in `fences.rs`, `a_write_is_given_up_only_once_its_copies_have_expired` and `a_copy_names_only_serials_...` in the gateway,
`a_copy_expires_while_it_waits_even_if_only_a_gateway_has_seen_the_time_pass` in the member, and `regressions/wrong/uncertain_lands_later.py`.
