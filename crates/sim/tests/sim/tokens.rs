//! Writes with tokens of `ONCE`, under ordinary faults.

use rayon::prelude::*;

#[test]
fn a_token_counts_once_within_its_window() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(32, |count| count.parse().unwrap());
    let check = |seed| ebb_sim::guards::tokens(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
