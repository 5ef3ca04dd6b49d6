//! Keys that expire and are watched, under ordinary faults and wrong clocks.

use rayon::prelude::*;

#[test]
fn keys_expire_on_time_and_for_good_and_no_watch_misses_a_write() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(32, |count| count.parse().unwrap());
    let check = |seed| ebb_sim::guards::expiry(seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(check).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
