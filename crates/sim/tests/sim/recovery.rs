//! Recoveries after any number of disks were emptied, with every guard on.

use rayon::prelude::*;

#[test]
fn a_recovery_keeps_what_is_left_and_all_that_status_promised() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(32, |count| count.parse().unwrap());
    let check = |seed| ebb_sim::wipes(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
