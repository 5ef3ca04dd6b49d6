//! Scenarios in which Ebb's answers to slowness once fed on each other.

use rayon::prelude::*;

#[test]
fn a_busy_shard_on_slow_disks_and_a_lossy_network_regains_its_third_copy() {
    let broken = |seed| ebb_sim::rough(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..40).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_shrink_does_not_wait_for_a_sidelined_survivor() {
    let broken = |seed| ebb_sim::slow_survivor(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..12).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
