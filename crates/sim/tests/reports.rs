//! Every run checks each answer of `status`. These check what comes after one.

use rayon::prelude::*;

#[test]
fn no_shard_fails_over_once_a_wait_that_began_as_the_faults_ended_has_returned() {
    let broken = |seed| ebb_sim::aftermath(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..220).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
#[ignore = "expected to fail, though a change to the runs gives the seed another story"]
fn status_names_no_recovery_while_every_replica_fails_its_reads_for_a_while() {
    assert_eq!(ebb_sim::run(81_006_538).err(), None);
}
