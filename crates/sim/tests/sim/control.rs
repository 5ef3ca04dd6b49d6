//! The schemes that give the orchestrator or an agent a wrong picture, with every guard on.

use ebb_sim::guards::{ControlScheme, play};
use rayon::prelude::*;

fn holds(scheme: ControlScheme) {
    let broken = |seed| play(scheme, seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(8, |count| count.parse().unwrap());
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_folder_goes_late_only_on_a_new_proof() {
    holds(ControlScheme::LateDeletion);
}

#[test]
fn an_agent_that_is_paused_in_a_deletion_takes_it_back() {
    holds(ControlScheme::PausedDeletion);
}

#[test]
fn a_folder_stays_if_a_zone_drops_after_its_proof() {
    holds(ControlScheme::ZoneDropsInDeletion);
}

#[test]
fn a_pause_outlives_the_store() {
    holds(ControlScheme::LostPause);
}

#[test]
fn a_cluster_converges_after_a_request_that_an_old_store_could_not_save() {
    holds(ControlScheme::RequestOnOldStore);
}

#[test]
fn a_store_that_is_being_rebuilt_hides_no_member() {
    holds(ControlScheme::SlowRebuild);
}

#[test]
fn a_destroyed_namesake_gives_way() {
    holds(ControlScheme::EarlierNamesake);
}

#[test]
fn an_unrelated_namesake_stops_no_member() {
    holds(ControlScheme::StrangeNamesake);
}

#[test]
fn a_copy_of_a_machine_runs_nothing() {
    holds(ControlScheme::ClonedMachine);
}

#[test]
fn a_zone_keeps_a_host() {
    holds(ControlScheme::RetiredZone);
}

#[test]
fn the_operator_does_nothing_for_an_old_store_until_a_host_has_rejoined() {
    holds(ControlScheme::StoreFromBeforePause);
}

#[test]
fn a_creation_goes_on_after_the_store_is_lost() {
    holds(ControlScheme::LostCreation);
}
