//! Connections and hand-overs, against clients that time out, resend and reload their maps.

use rayon::prelude::*;

#[test]
fn a_hand_over_doubles_and_reorders_nothing() {
    // In the last two, a spread ends before its redirects have been followed.
    (0..100).into_par_iter().chain([8_800_086, 8_803_665]).for_each(|seed| {
        let summary =
            ebb_sim::connections::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        assert!(summary.acknowledged_writes > 0, "seed {seed}");
    });
}

#[test]
fn a_call_that_is_sent_again_late_runs_in_its_order_or_not_at_all() {
    (0..150).into_par_iter().for_each(|seed| {
        ebb_sim::connections::late_resends::run(seed)
            .unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
fn hand_overs_that_overlap_double_and_reorder_nothing_and_refuse_nobody_for_good() {
    (0..200).into_par_iter().for_each(|seed| {
        ebb_sim::connections::chains::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}

#[test]
#[ignore = "expected to fail: see journal/overlapping-hand-overs.md"]
fn an_old_map_or_a_sealed_successor_reorders_nothing() {
    for seed in [927, 1201, 1600, 2080] {
        ebb_sim::connections::chains::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    }
}
