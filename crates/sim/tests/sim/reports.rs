//! Every run checks each answer of `status`. These check what comes after one.

use rayon::prelude::*;

#[test]
fn no_shard_fails_over_once_a_wait_that_began_as_the_faults_ended_has_returned() {
    let broken = |seed| ebb_sim::aftermath(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..220).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn a_former_coordinator_that_has_no_leader_does_not_make_the_database_down() {
    assert_eq!(ebb_sim::both_sides(1799570092).err(), None);
}
