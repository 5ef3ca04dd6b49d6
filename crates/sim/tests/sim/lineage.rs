//! Old coordinators that come back during a recovery, or after it.

use rayon::prelude::*;

#[test]
fn an_old_quorum_that_comes_back_gives_way_to_the_latest() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(12, |count| count.parse().unwrap());
    (0..seeds).into_par_iter().for_each(|seed| {
        let summary = ebb_sim::old_quorum(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        assert!(summary.needed_recovery, "seed {seed} went on with no recovery");
    });
}

#[test]
fn members_that_are_given_up_while_only_cut_off_answer_nothing_wrong() {
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(24, |count| count.parse().unwrap());
    let run = |seed| ebb_sim::both_sides(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    let recovered = (0..seeds).into_par_iter().map(run).filter(|summary| summary.needed_recovery).count();
    assert!((1..seeds).contains(&(recovered as u64)), "some are fenced, and some refused");
}
