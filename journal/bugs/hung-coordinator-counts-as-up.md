# A coordinator whose disk hung counted as up

**Found by** an independent test of the operator, by a model.

**How it showed.** `status` said that the cluster survived two zones. Without two zones nothing was committed.

**Cause.** A coordinator's health was its member's heartbeat, and not its log's progress. By reading, the same let a
config batch or maintenance take the last majority, and a test confirmed both.

**Fix.** One rule, `can_vote`, serves `status`, batches and maintenance: the member is up, its host's disk works, and
its log hasn't stood still for 2 s. After 15 s it loses its seat if another can take it.

**Cost.** While coordinators' syncs take over 2 s, `status` counts fewer of them and a batch may wait.

**Test.** `a_hung_coordinator_counts_for_nothing_and_loses_its_seat`,
`no_batch_restarts_on_the_strength_of_hung_coordinators`, and the script `hung_coordinator_counts_as_up`.
