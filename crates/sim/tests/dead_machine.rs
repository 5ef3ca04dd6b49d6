//! A power cut that one coordinator's machine doesn't survive.

use rayon::prelude::*;

#[test]
fn one_dead_machine_needs_no_person_and_a_snapshot_beside_it_loses_nothing() {
    (0..24).into_par_iter().for_each(|seed| {
        ebb_sim::dead_machine(seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    });
}
