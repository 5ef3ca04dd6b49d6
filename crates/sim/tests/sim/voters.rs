//! The schemes that put a coordinator's old log beside lost ones, with every guard on.

use ebb_protocol::guard::Guard;
use ebb_sim::guards::stress;
use rayon::prelude::*;

fn waits_and_recovers(guard: Guard) {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(8, |count| count.parse().unwrap());
    let run = |seed| stress(guard, seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let waited = (0..seeds).into_par_iter().map(run).filter(|summary| summary.needed_recovery).count();
    assert!(waited > 0, "no run waited for a person");
}

#[test]
fn an_old_log_makes_no_majority_with_wiped_or_damaged_ones() {
    waits_and_recovers(Guard::OldVoterIsDiscounted);
}

#[test]
fn the_seeds_old_log_leads_no_one_when_the_later_voters_have_lost_theirs() {
    waits_and_recovers(Guard::SoleVoterWaits);
}

#[test]
fn the_seeds_old_log_makes_no_majority_with_another_old_one() {
    waits_and_recovers(Guard::OldSeedIsDetected);
}
