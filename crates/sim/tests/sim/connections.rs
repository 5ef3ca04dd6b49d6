//! Connections and hand-overs, against clients that time out, resend and reload their maps.

use rayon::prelude::*;

#[test]
fn a_hand_over_doubles_and_reorders_nothing() {
    (0..100).into_par_iter().for_each(|seed| {
        let summary =
            ebb_sim::connections::run(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
        assert!(summary.acknowledged_writes > 0, "seed {seed}");
    });
}
