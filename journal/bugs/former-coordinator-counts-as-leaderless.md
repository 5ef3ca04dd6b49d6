# A former coordinator makes `status` say that the database is down

**Open.** It is a misleading report, and harms no data.

**Found by** the simulator at 4ab60a8b, with `--both-sides` and seed 1799570092.

**How it showed.** A shrink moved a vote from member 3 to member 4. Two seconds later, members 1, 4 and 7 were cut off from the rest and from the orchestrator. Members 1 and 4 kept a leader. For over 8 s `status` said "the database is down: it needs 2 of its coordinators (db-1, db-3, db-5) to answer". It should have said `unreachable`.

**Cause.** The operator hadn't recorded the new voters before the cut, and couldn't afterwards. So the store still listed 1, 3 and 5. Members 3 and 5 both said that they knew no leader, which `lacks_a_quorum` took for a majority. But member 3 no longer had a vote.

`status` didn't name `ebb recover`, and the simulator's check is right. [A lost store](lost-store-hides-a-lost-quorum.md) can leave an old list too.

**A possible fix.** A member that knows no leader could also say which voters its log has, and `status` could go by the newest list.

**Test.** `a_former_coordinator_that_has_no_leader_does_not_make_the_database_down` is expected to fail.
