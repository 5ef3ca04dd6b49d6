//! Members crash, freeze, get cut off and come back.

use ebb_protocol::admin::Policy;
use ebb_protocol::control::{Registration, Report, ShardNews};
use ebb_protocol::{BootId, MemberId, ShardId};
use ebb_storage::MemoryDisk;

use crate::support::{Cluster, MIB, millis, seconds};

const VICTIM: MemberId = MemberId(4);

fn cluster() -> Cluster {
    Cluster::new(&[3; 5], 128, 8 * MIB)
}

#[test]
fn a_crashed_member_is_covered_at_once_and_returns_without_a_copy() {
    let mut cluster = cluster();
    let before: Vec<_> =
        cluster.epochs().map(|epoch| (epoch.primary, epoch.replica(VICTIM).is_some())).collect();
    cluster.kill(VICTIM);
    assert!(cluster.run_until(Cluster::is_writable) <= millis(50));
    cluster.run_for(seconds(10));
    cluster.start(VICTIM);
    assert!(cluster.settle() <= millis(200));
    assert_eq!(cluster.totals.copied_bytes, 0);
    assert!(cluster.epochs().map(|epoch| (epoch.primary, epoch.replica(VICTIM).is_some())).eq(before));
}

#[test]
fn a_member_that_stays_away_is_rebuilt_once() {
    let mut cluster = cluster();
    let lost = cluster.bytes_on(&[VICTIM].into());
    cluster.kill(VICTIM);
    assert!((seconds(15)..seconds(17)).contains(&cluster.settle()));
    assert_eq!(cluster.totals.copied_bytes, lost);

    cluster.change_leader();
    cluster.run_for(seconds(5));
    assert!(cluster.observe().balanced, "a new leader doesn't plan for the lost member again");
}

#[test]
fn a_frozen_zone_is_covered_within_two_seconds() {
    let mut cluster = cluster();
    cluster.in_zone('b').into_iter().for_each(|member| cluster.disturb(member, |it| it.frozen = true));
    assert!(cluster.run_until(Cluster::is_writable) <= millis(1500));
}

#[test]
fn a_paused_leader_blames_nobody() {
    let mut cluster = cluster();
    cluster.leader_paused = true;
    cluster.members.values_mut().for_each(|member| member.frozen = member.spec.id.0 % 3 == 0);
    cluster.run_for(seconds(5));
    cluster.leader_paused = false;
    cluster.run_for(millis(100));
    cluster.members.values_mut().for_each(|member| member.frozen = false);
    cluster.run_for(seconds(5));
    assert_eq!(cluster.epoch_changes(), 0);
}

#[test]
fn a_new_leader_changes_only_the_shards_of_the_old_one() {
    let mut cluster = cluster();
    let affected = cluster.epochs().filter(|epoch| epoch.replica(VICTIM).is_some()).count();
    cluster.kill(VICTIM);
    cluster.change_leader();
    assert!(cluster.run_until(Cluster::is_writable) <= millis(300));
    assert_eq!(cluster.epoch_changes(), affected as u64);
}

#[test]
fn a_mass_restart_takes_one_epoch_for_each_shard_and_copies_nothing() {
    let mut cluster = cluster();
    cluster.restart_all(seconds(2));
    assert!(cluster.run_until(Cluster::is_writable) <= millis(80));
    cluster.settle();
    assert_eq!((cluster.epoch_changes(), cluster.totals.copied_bytes), (128, 0));
    let routes: Vec<MemberId> = cluster.epochs().map(|epoch| epoch.primary).collect();
    cluster.run_for(millis(50));
    assert!(cluster.ids().into_iter().all(|id| cluster.process(id).told.routes.values().eq(&routes)));
}

#[test]
fn a_delayed_registration_of_an_old_boot_displaces_nobody() {
    let mut cluster = cluster();
    let registration = cluster.registration(VICTIM);
    cluster.open_session(Registration { boot: BootId(7), ..registration });
    cluster.run_for(seconds(5));
    assert_eq!(cluster.epoch_changes(), 0);
}

#[test]
fn a_restart_whose_old_session_never_closed_wins_once_that_is_quiet() {
    let mut cluster = cluster();
    cluster.stop(VICTIM);
    cluster.start(VICTIM);
    assert!(cluster.run_until(Cluster::is_whole) <= millis(800));
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn a_member_that_takes_over_on_another_machine_is_shown_at_its_own_gateway() {
    let mut cluster = cluster();
    let [old, new] = [1, 2].map(|host| Some(std::net::SocketAddr::from(([10, 0, 0, host], 6379)).into()));
    cluster.report(VICTIM, Report::Gateway(old));
    cluster.step();
    cluster.stop(VICTIM);
    cluster.start(VICTIM);
    cluster.step();
    cluster.report(VICTIM, Report::Gateway(new));
    cluster.run_for(seconds(2));
    assert_eq!(cluster.process(MemberId(1)).told.gateways[&VICTIM], new);
}

#[test]
fn a_primary_that_blames_both_followers_is_the_one_replaced() {
    let mut cluster = cluster();
    cluster.disturb(VICTIM, |member| member.cut_off = true);
    assert!(cluster.run_until(Cluster::is_writable) <= millis(1200));
    assert!(cluster.epochs().all(|epoch| epoch.replica(VICTIM).is_none() && epoch.full_copies() >= 2));
    cluster.settle();
}

#[test]
fn two_zones_serve_reads_and_say_why_they_take_no_writes() {
    let mut cluster = Cluster::new(&[2; 3], 32, MIB);
    cluster.in_zone('c').into_iter().for_each(|member| cluster.kill(member));
    assert!(cluster.run_until(Cluster::is_readable) <= millis(50));
    cluster.run_for(seconds(30));
    cluster.assert_blocked_by("writes need 3 live zones, and there are 2");
    cluster.in_zone('c').into_iter().for_each(|member| cluster.start(member));
    assert!(cluster.settle() <= millis(200));
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn a_last_copy_is_not_left_to_wait_out_the_grace_period() {
    let mut cluster = cluster();
    cluster.pick(&[3, 3]).into_iter().for_each(|member| cluster.kill(member));
    cluster.run_until(Cluster::is_writable);
    assert!(cluster.observe().shards.by_copies[1] > 0);
    assert!(
        cluster.run_until(|cluster| cluster.epochs().all(|epoch| epoch.full_copies() >= 2)) <= seconds(4)
    );

    cluster.ids().into_iter().for_each(|member| cluster.start(member));
    cluster.run_for(seconds(3));
    cluster.settle();
    let fullest = cluster.observe().members.iter().map(|member| member.bytes).max().unwrap();
    assert!(fullest <= cluster.sizes.iter().sum::<u64>() / 5 * 115 / 100, "filled stand-ins are evened out");
}

#[test]
fn an_old_disk_in_the_only_member_of_a_zone_comes_back_through_a_copy() {
    let mut cluster = Cluster::new(&[1; 3], 16, MIB);
    cluster.kill(MemberId(3));
    let disk = &mut cluster.member(MemberId(3)).disk;
    *disk = MemoryDisk::empty(disk.id());
    cluster.start(MemberId(3));
    assert!(cluster.settle() <= seconds(1));
    assert_eq!(cluster.totals.copied_bytes, cluster.sizes.iter().sum::<u64>());
}

#[test]
fn a_damaged_primary_hands_over_and_is_refilled() {
    let mut cluster = cluster();
    let (shard, primary) = (ShardId(0), cluster.epochs().next().unwrap().primary);
    cluster.damage(primary, shard);
    cluster.report(primary, Report::Shard { shard, epoch: 1, news: ShardNews::HasHoles });
    cluster.run_until(|cluster| cluster.epochs().next().unwrap().primary != primary);
    cluster.settle();
    assert_eq!(cluster.totals.copied_bytes, cluster.sizes[0]);
}

#[test]
fn a_shard_is_rebuilt_from_a_former_holder_and_a_stand_in() {
    let mut cluster = cluster();
    let holders: Vec<MemberId> =
        cluster.epochs().next().unwrap().replicas.iter().map(|it| it.member).collect();
    cluster.kill(holders[0]);
    cluster.run_until(Cluster::is_writable);
    cluster.wipe(holders[1]);
    cluster.wipe(holders[2]);
    cluster.run_for(seconds(1));
    cluster.assert_blocked_by("no full copy is on a member that is up");
    cluster.start(holders[0]);
    cluster.settle();
}

#[test]
fn a_stale_stand_in_is_given_a_copy_if_no_one_else_can_make_a_third_zone() {
    let (mut cluster, shard) = (Cluster::new(&[1; 5], 1, 64 * MIB), ShardId(0));
    let third = |cluster: &Cluster| cluster.epochs().next().unwrap().replicas[2].member;
    let resting = third(&cluster);
    cluster.set_policy(Policy { resting: [resting].into(), ..Policy::default() });
    let [_, stale] = [(); 2].map(|()| {
        let member = third(&cluster);
        cluster.kill(member);
        cluster.run_until(Cluster::is_writable);
        member
    });
    cluster.start(stale);
    cluster.write_after(0, millis(0));
    cluster.run_for(seconds(3));
    let full = Vec::from_iter(cluster.epochs().next().unwrap().replicas[..2].iter().map(|it| it.member));
    full.into_iter().for_each(|member| cluster.store(member).overflow_log(shard));

    cluster.kill(third(&cluster));
    assert!(cluster.run_until(Cluster::is_writable) <= seconds(5));
    assert_eq!(third(&cluster), stale);
}

#[test]
fn a_new_leader_goes_on_with_a_maintenance_once_it_has_met_most_members() {
    let mut cluster = cluster();
    let led = cluster.epochs().find(|epoch| epoch.primary == VICTIM).unwrap().clone();
    let late = Vec::from_iter(cluster.ids().into_iter().filter(|id| led.replica(*id).is_none()));
    cluster.change_leader();
    late.iter().for_each(|id| cluster.disturb(*id, |member| member.frozen = true));
    cluster.set_policy(Policy { resting: [VICTIM].into(), ..Policy::default() });
    cluster.run_for(millis(200));
    late.iter().for_each(|id| cluster.disturb(*id, |member| member.frozen = false));
    cluster.run_for(seconds(5));
    assert!(cluster.epochs().all(|epoch| epoch.primary != VICTIM));
}

#[test]
fn a_member_in_maintenance_leads_nothing_and_is_not_rebuilt() {
    let mut cluster = cluster();
    cluster.set_policy(Policy { resting: [VICTIM].into(), ..Policy::default() });
    cluster.run_until(|cluster| cluster.epochs().all(|epoch| epoch.primary != VICTIM));
    cluster.kill(VICTIM);
    cluster.run_for(seconds(40));
    cluster.start(VICTIM);
    cluster.set_policy(Policy::default());
    cluster.settle();
    cluster.run_until(|cluster| cluster.epochs().any(|epoch| epoch.primary == VICTIM));
    assert_eq!(cluster.totals.copied_bytes, 0);
}
