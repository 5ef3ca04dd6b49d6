# Going to 3 coordinators kept the two that were in maintenance

**Found by** an independent test of the operator, by a model.

**How it showed.** Two of 5 coordinators were in maintenance when the spec went to 3. Both kept their seats, and the
database was down once their hosts stopped.

**Cause.** A voter in maintenance counted as an incumbent, even with seats to cut. In the other order, the check of
maintenance looked only at the present voters, and not at the set that they were changing to.

**Fix.** While seats are cut, such a voter ranks below every sound member. Maintenance must leave a majority of each
half of a change, and of its target.

**Cost.** None.

**Test.** `maintenance_leaves_a_majority_of_the_coordinators_to_come`, and
`regressions/operator/fewer_coordinators_seat_those_in_maintenance.py`.
