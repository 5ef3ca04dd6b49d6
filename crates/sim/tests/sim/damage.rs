//! Read errors that pass, and damage on every replica, with every guard on.

use ebb_sim::guards::{damage, lasting_damage};
use rayon::prelude::*;

#[test]
fn nothing_that_is_sound_on_any_replica_is_lost_or_needs_a_person() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(32, |count| count.parse().unwrap());
    let check = |seed| match damage(seed) {
        Ok(summary) => summary.needed_recovery.then(|| format!("seed {seed} needed `ebb recover`")),
        Err(broken) => Some(format!("seed {seed}: {broken}")),
    };
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_cluster_converges_once_a_person_has_given_up_what_no_disk_can_read() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(64, |count| count.parse().unwrap());
    let check = |seed| lasting_damage(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
