//! The schemes that give the orchestrator or an agent a wrong picture, with every guard on.

use ebb_protocol::guard::Guard;
use ebb_sim::guards::stress;
use rayon::prelude::*;

fn holds(scheme_of: Guard) {
    let broken = |seed| stress(scheme_of, seed).err().map(|broken| format!("seed {seed}: {broken}"));
    let seeds = std::env::var("EBB_SCHEME_SEEDS").map_or(8, |count| count.parse().unwrap());
    let failures: Vec<String> = (0..seeds).into_par_iter().filter_map(broken).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn a_folder_goes_late_only_on_a_new_proof() {
    holds(Guard::LateDeletionNeedsProof);
}

#[test]
fn an_agent_that_is_paused_in_a_deletion_takes_it_back() {
    holds(Guard::DeletionIsConfirmed);
}

#[test]
fn a_pause_outlives_the_store() {
    holds(Guard::PauseSurvivesAdoption);
}

#[test]
fn a_request_made_of_an_old_store_stands() {
    holds(Guard::LaterRequestWins);
}

#[test]
fn a_store_that_is_being_rebuilt_hides_no_member() {
    holds(Guard::OldMembersStayListed);
}

#[test]
fn a_destroyed_namesake_gives_way() {
    holds(Guard::LaterNamesakeWins);
}

#[test]
fn an_unrelated_namesake_stops_no_member() {
    holds(Guard::UnknownClustersRunOn);
}

#[test]
fn a_copy_of_a_machine_runs_nothing() {
    holds(Guard::OneMachineForAHost);
}

#[test]
fn a_zone_keeps_a_host() {
    holds(Guard::EmptyHostsAreJudged);
}
