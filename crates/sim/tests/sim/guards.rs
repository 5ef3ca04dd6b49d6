//! The checks can fail: with any one guard switched off, some seed breaks a promise that it keeps otherwise.

use ebb_protocol::guard::Guard;
use ebb_sim::guards::{STAGED_ELSEWHERE, stress};
use rayon::prelude::*;

/// Far more than any guard needs, so that a change which reshuffles the runs doesn't fail the test.
const MOST_SEEDS: u64 = 2000;
/// Idle threads share this many seeds at a time. Given all at once, they would try late ones that nobody needs.
const SHARED_SEEDS: usize = 16;

#[test]
fn the_loss_of_any_guard_is_noticed() {
    let wanted = std::env::var("EBB_GUARDS").unwrap_or_default();
    let is_wanted = |guard: &Guard| {
        wanted.split(',').any(|part| format!("{guard:?}").contains(part)) && !STAGED_ELSEWHERE.contains(guard)
    };
    let unnoticed: Vec<_> = Guard::ALL
        .into_par_iter()
        .with_max_len(1)
        .filter(is_wanted)
        .filter(|guard| !is_missed(*guard))
        .collect();
    assert!(unnoticed.is_empty(), "no seed misses {unnoticed:?}");
}

fn is_missed(guard: Guard) -> bool {
    let run_without = |&seed: &u64| {
        Guard::switch_off(Some(guard));
        let outcome = stress(guard, seed);
        Guard::switch_off(None);
        Some((seed, outcome.err()?))
    };
    let seeds = Vec::from_iter(0..MOST_SEEDS);
    let caught = seeds.chunks(SHARED_SEEDS).find_map(|seeds| seeds.par_iter().find_map_first(run_without));

    let Some((seed, broken)) = caught else { return false };
    println!("without {guard:?}, seed {seed}: {broken}");
    assert_eq!(stress(guard, seed).err(), None, "seed {seed} fails with {guard:?} on, too");
    true
}
