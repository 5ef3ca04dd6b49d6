//! Replicated controllers under faults, and the rules of the layers below them that they depend on.

use ebb_protocol::guard::Guard;
use ebb_sim::controllers::{ControllerFault, Tally, run};
use rayon::prelude::*;

const SEEDS: u64 = 24;

fn hold(faults: &[ControllerFault]) -> Vec<Tally> {
    let held = |seed| run(faults, seed).unwrap_or_else(|broken| panic!("seed {seed}: {broken}"));
    (0..SEEDS).into_par_iter().map(held).collect()
}

#[track_caller]
fn assert_needs(guard: Guard, faults: &[ControllerFault], complaint: &str) {
    Guard::switch_off(Some(guard));
    let is_missed = (0..SEEDS).any(|seed| run(faults, seed).is_err_and(|it| it.detail.contains(complaint)));
    Guard::switch_off(None);
    assert!(is_missed, "no seed misses {guard:?}");
}

#[test]
fn several_controllers_act_as_one_under_any_faults() {
    assert_eq!(hold(&[])[0], run(&[], 0).unwrap(), "a seed replays exactly");
}

#[test]
fn a_ticket_from_one_leader_is_void_under_the_next_whatever_their_clocks_say() {
    let faults = [ControllerFault::Crash, ControllerFault::Pause, ControllerFault::ClockJump];
    assert!(hold(&faults).iter().any(|tally| tally.tickets_voided > 0));
    assert_needs(Guard::Ticket, &faults, "under another");
}

#[test]
fn a_controller_with_an_old_or_empty_disk_catches_up_unaided() {
    use ControllerFault::{EmptyDisk, ForgetfulMajority, FoundersFirstDisk, MachineDestroyed, OldDisk};
    for fault in [OldDisk, FoundersFirstDisk, EmptyDisk, MachineDestroyed, ForgetfulMajority] {
        assert!(
            hold(&[fault]).iter().all(|tally| tally.disks_lost > 0 && tally.recoveries == 0),
            "{fault:?}"
        );
    }
    assert_needs(Guard::CoordinatorRestartRule, &[ForgetfulMajority], "finds version");
}

#[test]
fn a_power_cut_that_one_machine_does_not_survive_waits_for_a_person() {
    let tallies = hold(&[ControllerFault::FatalPowerLoss]);
    assert!(tallies.iter().all(|tally| tally.unaided_restarts == 0));
    assert!(tallies.iter().any(|tally| tally.recoveries > 0));
}

#[test]
fn an_old_disk_beside_empty_ones_goes_on_only_at_a_persons_word() {
    let faults = [ControllerFault::OldDiskBesideEmptyOnes];
    assert!(hold(&faults).iter().all(|tally| tally.recoveries > 0 && tally.unaided_restarts == 0));
    assert_needs(Guard::OldVoterIsDiscounted, &faults, "finds version");
}
