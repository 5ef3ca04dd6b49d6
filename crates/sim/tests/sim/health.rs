//! Scenarios in which Ebb's answers to slowness once went wrong.

use ebb_sim::{Broken, Summary};
use rayon::prelude::*;

#[track_caller]
fn holds(scenario: fn(u64) -> Result<Summary, Broken>, runs: u64) {
    let broken = |seed| scenario(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..runs).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_busy_shard_on_slow_disks_and_a_lossy_network_regains_its_third_copy() {
    holds(ebb_sim::rough, 40);
}

#[test]
fn a_shrink_does_not_wait_for_a_sidelined_survivor() {
    holds(ebb_sim::slow_survivor, 12);
}

#[test]
fn a_leader_does_not_take_its_own_bad_link_for_overload() {
    holds(ebb_sim::leader_on_a_bad_link, 8);
}

#[test]
fn a_sidelined_leader_gives_way_so_that_a_shrink_can_end() {
    holds(ebb_sim::leader_on_a_slow_disk, 4);
}
