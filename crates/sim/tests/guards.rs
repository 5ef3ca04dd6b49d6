//! The checks can fail: with any one guard switched off, some seed breaks a promise that it keeps otherwise.

use ebb_protocol::guard::Guard;
use ebb_sim::guards::{STAGED_ELSEWHERE, stress};
use rayon::prelude::*;

/// Far more than any guard needs, so that a change which reshuffles the runs doesn't fail the test.
const MOST_SEEDS: u64 = 2000;

#[test]
fn the_loss_of_any_guard_is_noticed() {
    let wanted = std::env::var("EBB_GUARDS").unwrap_or_default();
    let is_wanted =
        |guard: &Guard| format!("{guard:?}").contains(&wanted) && !STAGED_ELSEWHERE.contains(guard);
    Guard::ALL.into_par_iter().filter(is_wanted).for_each(|guard| {
        Guard::switch_off(Some(guard));
        let caught = (0..MOST_SEEDS).find_map(|seed| Some((seed, stress(guard, seed).err()?)));
        Guard::switch_off(None);

        let (seed, broken) = caught.unwrap_or_else(|| panic!("no seed misses {guard:?}"));
        println!("without {guard:?}, seed {seed}: {broken}");
        assert_eq!(stress(guard, seed).err(), None, "seed {seed} fails with {guard:?} on, too");
    });
}
