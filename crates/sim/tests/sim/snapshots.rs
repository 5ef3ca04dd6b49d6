//! Backups' consistent snapshots, under ordinary faults.

use rayon::prelude::*;

#[test]
fn every_confirmed_snapshot_is_one_instant_of_all_shards() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(32, |count| count.parse().unwrap());
    let check = |seed| ebb_sim::guards::snapshots(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
