//! Lua scripts that move money and change collections, under ordinary faults.

use rayon::prelude::*;

#[test]
fn scripts_keep_a_slots_total_through_cold_reads_failovers_and_splits() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(32, |count| count.parse().unwrap());
    let check = |seed| ebb_sim::guards::scripts(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
