# A test stopped two voters before a wiped one had its seat back

**Found by** the project's CI: `a_second_bootstrap_changes_nothing_even_on_an_empty_disk` found no leader, and did so once more in 500 runs.

**Cause.** The test was wrong. It took a wiped member's name among the voters for its new seat, though for some milliseconds the leader still lists the old one. The failing
run's observation showed that log as stalled. Stopping two more voters then left two of five.

**Fix.** The test also waits until no voter's log is behind. What it asserts is unchanged.
