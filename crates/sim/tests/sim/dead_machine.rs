//! A power cut that one coordinator's machine doesn't survive.

use rayon::prelude::*;

#[test]
fn a_dead_machine_is_awaited_until_it_is_forgotten_and_a_snapshot_beside_it_loses_nothing() {
    (0..48).into_par_iter().for_each(|seed| {
        ebb_sim::dead_machine(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}
