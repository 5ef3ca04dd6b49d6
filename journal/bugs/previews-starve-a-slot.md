# One pipeline of `GETEX` on one tag got other clients' writes refused

**Found by** an independent test of gateways, by a model. It came with a7da2aef, and 0.4.0 doesn't have it.

**How it showed.** 3,000 pipelined `GETEX`s of 6 KB values with one hash tag took 27 to 43 s with syncs of 5 ms. Other clients' `INCR`s on that tag got `UNCERTAIN not run`, with a reason that had long passed.

**Cause.** Only about twenty writes at a time have room reserved for any value. The others need a preview if their reply is over 4 KiB. A previewed write hasn't run, so all the slot's later ones are refused as early.
Freed room went to the newest requests, so the slot ran one write for each commit, and a neighbour was numbered behind up to 1,024 of them.

**Fix.** A client may have 16 writes on a slot numbered without room, and one more for each small reply. After a large reply it may have one. The rest wait in its lane, where they are in nobody's way.
A write that is refused as early gives its room back, so room goes in the order of numbers. A write that runs clears the slot's last trouble.

The pipeline now takes 2.2 s, and no `INCR` 0.1 s. A first version took 4 s, because a finished write kept all its room until the end of the flush that admitted the next ones.

**Not chosen.** Always allowing only one would hold a pipeline of small `GETDEL`s to one a commit whenever others have all the room.

**Cost.** A pipeline of 900 such writes with small replies on one slot takes up to six commits, where it took one. Many connections that each send one large `GETEX` to a slot still go one at a time while other slots have all the room.

**Tests.** `a_pipeline_of_writes_with_large_replies_does_not_hold_up_its_slot` and the two after it in `crates/gateway/tests/forwarding.rs`, and `regressions/outage/previews_starve_a_slot.py`.
