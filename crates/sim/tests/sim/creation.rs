//! A creation that is cut short goes on with no person, and a cluster that has taken writes is never founded again.

use ebb_sim::creation::{Besides, behind_a_cut, cut_at, cut_short, steps};
use rayon::prelude::*;

/// The second seed's cluster is created in an upgrade that is never finalized.
#[test]
fn a_power_cut_at_any_step_of_a_creation_needs_no_person() {
    for seed in [0, 3] {
        steps(seed).unwrap().into_par_iter().for_each(|step| {
            assert_eq!(cut_at(seed, step, Besides::Nothing).err(), None, "seed {seed}, step {step}");
        });
    }
}

#[test]
fn a_creation_survives_a_second_cut_a_lost_store_and_a_dead_seed() {
    (0..60).into_par_iter().for_each(|seed| assert_eq!(cut_short(seed).err(), None, "seed {seed}"));
}

#[test]
fn a_store_and_a_zone_from_the_first_moment_wait_for_the_keepers() {
    (0..12).into_par_iter().for_each(|seed| assert_eq!(behind_a_cut(seed).err(), None, "seed {seed}"));
}
