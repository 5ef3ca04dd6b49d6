//! The quorum under faults, in simulated time. Every test also runs the world's standing checks: one
//! leader a term, one history, and no read that misses an acknowledged write.

mod random;
mod world;

use std::collections::BTreeSet;

use ebb_net::admin::DirectCall;
use ebb_protocol::MemberId;
use ebb_protocol::guard::Guard;
use world::{MEMBERS, World, ids, millis};

fn five() -> BTreeSet<MemberId> {
    ids(1..=5)
}

/// A world of five that has acknowledged a write, its leader, and the four followers.
fn working_quorum() -> (World, MemberId, Vec<MemberId>) {
    let mut world = World::new(1);
    world.write_and_read();
    let leader = world.leader().unwrap();
    (world, leader, five().into_iter().filter(|member| *member != leader).collect())
}

fn wait_for_successor(world: &mut World, leader: MemberId) -> std::time::Duration {
    world.run_until("another leads", |world| world.leader().is_some_and(|other| other != leader))
}

#[test]
fn a_crashed_leader_is_replaced_without_waiting_for_a_timeout() {
    let (mut world, leader, _) = working_quorum();
    world.kill(leader);
    assert!(wait_for_successor(&mut world, leader) < millis(100));
    world.write_and_read();
}

#[test]
fn a_frozen_leader_is_replaced_and_answers_nothing_stale_when_it_wakes() {
    let (mut world, leader, _) = working_quorum();
    world.machine(leader).frozen_until = world.now + millis(2000);
    world.isolate(&[leader].into());
    assert!(wait_for_successor(&mut world, leader) < millis(1000));
    for _ in 0..40 {
        world.write_and_read();
    }
    assert_eq!(world.core(leader).serving_term(), None);
}

#[test]
fn an_idle_quorum_talks_less_and_replaces_a_frozen_leader_no_later() {
    for phase in 0..15 {
        let (mut world, leader, _) = working_quorum();
        let terms = world.leaders.len();
        world.run_for(millis(3000 + 20 * phase));
        let before = world.messages_sent;
        world.run_for(millis(9000));
        let round_trips_a_second = (world.messages_sent - before) / (2 * 4 * 9);
        assert_eq!((round_trips_a_second, world.leaders.len()), (3, terms));

        world.machine(leader).frozen_until = world.now + millis(2000);
        assert!(wait_for_successor(&mut world, leader) < millis(800));
        world.write_and_read();
    }
}

#[test]
fn a_leader_whose_disk_hangs_transfers_the_lead() {
    let (mut world, leader, _) = working_quorum();
    world.machine(leader).disk_hangs_until = world.now + millis(60_000);
    world.write();
    assert!(wait_for_successor(&mut world, leader) < millis(3000));
    world.write_and_read();
}

#[test]
fn a_leader_does_not_transfer_the_lead_to_followers_whose_disks_are_slow_too() {
    let (mut world, leader, _) = working_quorum();
    let now = world.now;
    world.machines.values_mut().for_each(|machine| machine.disk_hangs_until = now + millis(600));
    world.machine(leader).disk_hangs_until = now + millis(5000);
    world.write();
    world.run_for(millis(6000));
    assert_eq!(world.leader(), Some(leader));
    world.write_and_read();
}

#[test]
fn a_leader_that_is_to_be_restarted_transfers_the_lead_to_one_that_is_not() {
    let (mut world, leader, followers) = working_quorum();
    let terms = world.leaders.len();
    world.rest(five());
    world.run_for(millis(2000));
    assert_eq!(world.leader(), Some(leader));
    world.rest(five().into_iter().filter(|member| *member != followers[1]).collect());
    assert!(wait_for_successor(&mut world, leader) < millis(100));
    world.run_for(millis(2000));
    assert_eq!((world.leader(), world.leaders.len()), (Some(followers[1]), terms + 1));
    world.write_and_read();
}

#[test]
fn a_call_to_take_over_that_comes_late_finds_entries_unsynced_and_does_no_harm() {
    for seed in 0..40 {
        let mut world = World::new(seed);
        world.write_and_read();
        world.mishap = 0.2;
        for step in 0..100 {
            if let Some(leader) = world.leader().filter(|_| step % 10 == 0) {
                world.rest([leader].into());
            }
            world.write();
            world.run_for(millis(100));
        }
        world.mishap = 0.0;
        world.write_and_read();
    }
}

#[test]
fn stalls_and_flapping_followers_cause_no_election() {
    let (mut world, _, followers) = working_quorum();
    let terms = world.leaders.len();
    for follower in followers.iter().cycle().take(12) {
        let thaw = world.now + millis(2000);
        world.machines.values_mut().for_each(|machine| machine.frozen_until = thaw);
        world.run_for(millis(2500));
        world.machines.values_mut().for_each(|machine| machine.disk_hangs_until = thaw + millis(2000));
        world.write_and_read();
        world.cut_power(*follower);
        world.run_for(millis(300));
        world.start(*follower);
        world.settle_on(&five());
    }
    assert_eq!(world.leaders.len(), terms);
}

#[test]
fn three_of_five_are_enough_after_every_process_is_killed() {
    let (mut world, _, followers) = working_quorum();
    five().into_iter().for_each(|member| world.kill(member));
    followers[..3].iter().for_each(|member| world.start(*member));
    assert!(world.run_until("one leads", |world| world.leader().is_some()) < millis(200));
    world.write_and_read();
}

#[test]
fn after_a_power_loss_three_of_five_wait_and_four_go_on() {
    let (mut world, _, followers) = working_quorum();
    five().into_iter().for_each(|member| world.cut_power(member));
    followers[..3].iter().for_each(|member| world.start(*member));
    world.run_for(millis(10_000));
    assert_eq!(world.leader(), None);
    world.start(followers[3]);
    world.write_and_read();
}

#[test]
fn one_wiped_coordinator_is_swapped_in_after_a_power_loss_and_two_after_a_crash() {
    for (wiped, stop) in [(1, World::cut_power as fn(&mut World, MemberId)), (2, World::kill)] {
        let (mut world, leader, followers) = working_quorum();
        five().into_iter().for_each(|member| stop(&mut world, member));
        [leader, followers[0]][..wiped].iter().for_each(|member| world.wipe(*member));
        world.start_all();
        world.settle_on(&five());
        world.kill(followers[1]);
        world.kill(followers[2]);
        world.write_and_read();
    }
}

/// All three logs are sound, but the old half of the joint change still counts the wiped one as lost. A cluster with
/// shards then restarts its quorum unaided.
#[test]
fn a_power_loss_while_a_wiped_coordinator_is_swapped_in_elects_no_one() {
    let (mut world, three) = (World::seeded(1), ids(1..=3));
    world.settle_on(&three);
    world.write_and_read();
    world.wipe(MemberId(3));
    world.start_all();
    world.run_until("its successor is seated", |world| {
        three.iter().all(|id| world.machines[id].core.as_ref().unwrap().membership().is_joint())
    });
    three.iter().for_each(|member| world.cut_power(*member));
    world.start_all();
    world.run_for(millis(10_000));
    assert_eq!(world.leader(), None);
}

/// The leader has left the joint change, but no disk says yet that its end was committed.
#[test]
fn a_power_loss_just_after_a_wiped_coordinator_is_swapped_in_elects_no_one() {
    let (mut world, three) = (World::seeded(1), ids(1..=3));
    world.settle_on(&three);
    world.write_and_read();
    world.wipe(MemberId(3));
    world.start_all();
    let is_joint = |world: &World, id| world.machines[id].core.as_ref().unwrap().membership().is_joint();
    world.run_until("its successor is seated", |world| three.iter().all(|id| is_joint(world, id)));
    world.run_until("the change has ended", |world| !three.iter().all(|id| is_joint(world, id)));
    for member in three {
        world.machine(member).unwritten.clear();
        world.cut_power(member);
    }
    world.start_all();
    world.run_for(millis(10_000));
    assert_eq!(world.leader(), None);
}

/// A write reaches a bare majority. One of those returns on an older disk, and the others on empty ones.
fn forget_a_write_beside_wiped_logs(size: u32) -> World {
    let (mut world, voters) = (World::seeded(1), ids(1..=size));
    world.settle_on(&voters);
    world.write_and_read();
    let mut majority = Vec::from_iter(voters);
    majority.sort_by_key(|member| Some(*member) != world.leader());
    let minority = majority.split_off(size as usize / 2 + 1);
    let old = majority.pop().unwrap();
    let old_log = world.machine(old).log.clone();
    world.isolate(&minority.into_iter().collect());
    world.write_and_read();
    majority.into_iter().for_each(|member| world.wipe(member));
    world.cut_power(old);
    world.machine(old).log = old_log;
    world.cuts.clear();
    world.start_all();
    world.run_for(millis(10_000));
    world
}

#[test]
fn an_old_disk_beside_wiped_ones_waits_for_a_person_and_says_why() {
    for size in [3, 5, 7] {
        let mut world = forget_a_write_beside_wiped_logs(size);
        assert_eq!(world.leader(), None);
        let logs =
            Vec::from_iter(ids(1..=size).into_iter().filter_map(|member| world.core(member).survivor()));
        assert!(logs.iter().any(|log| log.suspects_old_disk));
    }
}

#[test]
#[should_panic(expected = "two histories")]
fn counted_in_full_an_old_disk_beside_wiped_ones_loses_a_write() {
    Guard::switch_off(Some(Guard::OldVoterIsDiscounted));
    forget_a_write_beside_wiped_logs(5);
}

/// A write reaches three of five. One of those returns on an older disk, beside the two that missed it.
fn forget_a_write_beside_two_that_missed_it() -> World {
    let (mut world, leader, followers) = working_quorum();
    let old_log = world.machine(followers[1]).log.clone();
    world.isolate(&[followers[2], followers[3]].into());
    world.write_and_read();
    world.cut_power(followers[1]);
    world.machine(followers[1]).log = old_log;
    world.cuts.clear();
    world.isolate(&[leader, followers[0]].into());
    world.start(followers[1]);
    world.run_for(millis(10_000));
    world.read();
    world.run_for(millis(100));
    world
}

#[test]
fn an_old_disk_elects_no_one_who_lacks_what_it_forgot() {
    let mut world = forget_a_write_beside_two_that_missed_it();
    assert_eq!(world.leader(), None);
    world.cuts.clear();
    world.write_and_read();
}

#[test]
#[should_panic(expected = "two histories")]
fn without_the_restart_rule_an_old_disk_loses_a_write() {
    Guard::switch_off(Some(Guard::CoordinatorRestartRule));
    forget_a_write_beside_two_that_missed_it();
}

#[test]
fn a_majority_that_knows_its_logs_to_be_short_waits_through_any_restart() {
    for damaged in 3..=5 {
        let mut world = World::new(1);
        let old_logs =
            Vec::from_iter(ids(1..=damaged).into_iter().map(|it| (it, world.machine(it).log.clone())));
        world.write_and_read();
        world.run_for(millis(100));
        five().into_iter().for_each(|member| world.kill(member));
        old_logs.into_iter().for_each(|(member, log)| world.machine(member).log = log);
        for _ in 0..2 {
            world.start_all();
            world.run_for(millis(10_000));
            assert_eq!(world.leader(), None, "with {damaged} damaged");
            five().into_iter().for_each(|member| world.cut_power(member));
        }
    }
}

#[test]
fn the_seed_back_on_its_very_first_disk_starts_no_second_quorum() {
    let (mut world, seed) = (World::seeded(1), MemberId(1));
    let first_log = world.machine(seed).log.clone();
    world.settle_on(&five());
    world.write_and_read();
    world.cut_power(seed);
    world.machine(seed).log = first_log;
    world.isolate(&ids([1, 6, 7, 8, 9, 10]));
    world.start(seed);
    world.run_for(millis(10_000));
    assert_eq!(world.core(seed).serving_term(), None);
    world.cuts.clear();
    world.settle_on(&five());
    world.write_and_read();
}

#[test]
fn the_seeds_old_log_waits_though_no_trace_of_a_later_quorum_is_left() {
    let (mut world, seed) = (World::seeded(1), MemberId(1));
    let first_log = world.machine(seed).log.clone();
    world.settle_on(&five());
    five().into_iter().for_each(|member| world.wipe(member));
    world.machine(seed).log = first_log;
    world.start_all();
    world.run_for(millis(10_000));
    assert!(world.leader().is_none() && world.core(seed).survivor().unwrap().suspects_old_disk);
}

/// The seed is on its very first log. Its host lists only members 6 and 7, and it reaches no others.
fn restart_the_seed_with_a_partial_list(meanwhile: impl FnOnce(&mut World)) -> World {
    let (mut world, seed, listed) = (World::founded(1), MemberId(1), ids([1, 6, 7]));
    let first_log = world.machine(seed).log.clone();
    meanwhile(&mut world);
    listed.iter().for_each(|member| world.cut_power(*member));
    world.machine(seed).log = first_log;
    world.machine(seed).unlisted = &ids(1..=MEMBERS) - &listed;
    world.isolate(&listed);
    world.start_all();
    world.run_for(millis(10_000));
    world
}

fn grow(world: &mut World) {
    world.admit_all();
    world.settle_on(&five());
    world.write_and_read();
}

#[test]
fn a_sole_voter_waits_for_the_last_intact_member_though_no_list_names_it() {
    let mut world = restart_the_seed_with_a_partial_list(grow);
    assert_eq!(world.core(MemberId(1)).serving_term(), None);
    world.cuts.clear();
    world.settle_on(&five());
    world.write_and_read();
}

#[test]
#[should_panic(expected = "two histories")]
fn a_sole_voter_that_trusts_its_log_starts_a_second_history() {
    Guard::switch_off(Some(Guard::SoleVoterWaits));
    restart_the_seed_with_a_partial_list(grow);
}

/// The seed reads and hears just what it does in the tests before this one.
#[test]
fn after_a_power_loss_a_new_cluster_does_without_members_that_never_listened() {
    let mut world = restart_the_seed_with_a_partial_list(|_| {});
    assert_eq!(world.leader(), None);
    world.found_again(MemberId(1), 1);
    world.settle_on(&ids([1, 6, 7]));
    world.write_and_read();
}

#[test]
fn a_late_call_to_found_a_cluster_again_changes_nothing() {
    let mut world = World::seeded(1);
    world.found_again(MemberId(2), 2);
    world.settle_on(&five());
    world.write_and_read();
    let leaders = world.leaders.clone();
    for (member, lineage) in five().into_iter().flat_map(|member| [(member, 1), (member, 2)]) {
        world.call(member, DirectCall::FoundAgain { seed: world::spec(member), fence: 1, lineage });
        world.write_and_read();
    }
    assert_eq!(world.leaders, leaders);
}

#[test]
fn a_seed_whose_old_log_proposes_voters_waits_when_their_logs_are_gone() {
    let (mut world, seed) = (World::seeded(1), MemberId(1));
    world.ask_for_voters(&five());
    while world.core(seed).membership().all_voters().count() == 1 {
        world.run_for(std::time::Duration::from_micros(100));
    }
    // It holds the change, and no word yet that it is committed.
    let last_log_alone = world.machine(seed).log.clone();
    world.settle_on(&five());
    five().into_iter().for_each(|member| world.wipe(member));
    world.machine(seed).log = last_log_alone;
    world.start_all();
    world.run_for(millis(10_000));
    assert!(world.leader().is_none() && world.core(seed).survivor().unwrap().suspects_old_disk);
}

fn leads_after_a_power_loss_without(world: &mut World, dead: &[u32]) -> bool {
    ids(1..=MEMBERS).into_iter().for_each(|member| world.cut_power(member));
    ids((1..=MEMBERS).filter(|id| !dead.contains(id))).into_iter().for_each(|member| world.start(member));
    world.run_for(millis(10_000));
    world.leader().is_some()
}

#[test]
fn after_a_power_loss_a_new_cluster_is_founded_again_without_two_silent_zones() {
    let mut world = World::seeded(1);
    assert!(!leads_after_a_power_loss_without(&mut world, &[2, 3]));
    world.found_again(MemberId(4), 1);
    world.start_all();
    world.settle_on(&five());
    world.write_and_read();
}

#[test]
fn the_seeds_old_log_waits_for_a_silent_member_if_another_has_a_log_or_a_new_disk() {
    for is_wiped in [false, true] {
        let (mut world, seed) = (World::seeded(1), MemberId(1));
        let first_log = world.machine(seed).log.clone();
        world.settle_on(&ids(1..=3));
        world.write_and_read();
        world.cut_power(seed);
        world.machine(seed).log = first_log;
        if is_wiped {
            world.wipe(MemberId(3));
        }
        assert!(!leads_after_a_power_loss_without(&mut world, &[2]));
    }
}

#[test]
fn a_power_loss_at_any_moment_of_the_first_voter_change_is_survived() {
    for moment in 0..60 {
        let mut world = World::seeded(moment);
        world.ask_for_voters(&five());
        world.run_for(millis(moment));
        ids(1..=MEMBERS).into_iter().for_each(|member| world.cut_power(member));
        world.start_all();
        world.run_for(millis(3000));
        if world.leader().is_none() {
            assert_eq!(world.core(MemberId(1)).survivor().unwrap().voters, ids([1]));
            world.found_again(MemberId(1), 1);
        }
        world.settle_on(&five());
    }
}

#[test]
fn the_old_set_can_go_the_moment_the_move_shows_as_over() {
    for seed in 0..20 {
        let (mut world, new) = (World::new(seed), ids(6..=MEMBERS));
        world.write_and_read();
        world.mishap = 0.1;
        world.ask_for_voters(&new);
        let sees_one_gone = |world: &World| {
            let mut cores = world.machines.values().filter_map(|machine| machine.core.as_ref());
            cores.any(|core| core.serving_term().is_some() && !core.coordinators().is_superset(&five()))
        };
        world.run_until("an old coordinator is out", sees_one_gone);
        let leader = world.leader().unwrap();
        five().into_iter().chain([leader]).for_each(|member| world.kill(member));
        world.write_and_read();
    }
}

#[test]
fn a_coordinator_that_slept_through_its_removal_learns_of_it() {
    let (mut world, _, followers) = working_quorum();
    let sleeper = followers[0];
    world.kill(sleeper);
    world.settle_on(&ids(6..=MEMBERS));
    world.start(sleeper);
    world.run_for(millis(3000));
    assert!(!world.core(sleeper).coordinators().contains(&sleeper));
}

#[test]
fn a_move_waits_whole_for_a_newcomer_that_is_down() {
    let (mut world, ..) = working_quorum();
    let new = ids([1, 2, 3, 6, 7]);
    world.kill(MemberId(7));
    world.ask_for_voters(&new);
    world.run_for(millis(5000));
    assert_eq!(world.core(MemberId(1)).survivor().unwrap().voters, five());
    world.start(MemberId(7));
    world.settle_on(&new);
}

#[test]
fn a_lost_quorum_waits_until_it_is_restarted_by_force() {
    let (mut world, leader, followers) = working_quorum();
    world.kill(followers[3]);
    world.write_and_read();
    [leader, followers[0], followers[1]].into_iter().for_each(|member| world.wipe(member));
    world.start_all();
    world.run_for(millis(10_000));
    assert_eq!(world.leader(), None);

    let best = five().into_iter().filter_map(|member| world.core(member).survivor()).max().unwrap();
    world.call(best.member, DirectCall::ForceQuorum(Default::default()));
    world.settle_on(&five());
    world.write_and_read();
}

/// An open bug. The founder's log may be an old copy, and the other voters' logs lost again.
#[test]
#[should_panic(expected = "the founder waits for a person")]
fn a_power_loss_just_after_a_restart_by_force_needs_a_person() {
    let mut world = World::new(1);
    let leader = world.leader().unwrap();
    five().into_iter().filter(|member| *member != leader).for_each(|member| world.wipe(member));
    world.start_all();
    world.isolate(&[leader].into());
    world.run_for(millis(10_000));
    world.call(leader, DirectCall::ForceQuorum(Default::default()));
    world.run_until("the founder leads", |world| world.leader().is_some());
    world.cuts.clear();
    assert!(leads_after_a_power_loss_without(&mut world, &[]), "the founder waits for a person");
}
