//! The whole cluster is short of time, and primaries complain of members that are only late.

use std::time::Duration;

use ebb_protocol::MemberId;
use ebb_protocol::control::{Report, ShardNews};

use crate::support::{Cluster, MIB, Timing, millis, seconds};

/// Each primary keeps reporting a follower that `is_late` for it.
fn complain(cluster: &mut Cluster, time: Duration, is_late: impl Fn(MemberId, MemberId) -> bool) {
    let until = cluster.now + time;
    while cluster.now < until {
        let complaints = cluster.map.records().filter_map(|record| {
            let epoch = &record.active.as_ref()?.epoch;
            let mut members = epoch.replicas.iter().map(|replica| replica.member);
            let late = members.find(|member| *member != epoch.primary && is_late(epoch.primary, *member))?;
            let news = ShardNews::Stalled(late);
            Some((epoch.primary, Report::Shard { shard: record.id, epoch: epoch.number, news }))
        });
        for (primary, report) in complaints.collect::<Vec<_>>() {
            cluster.report(primary, report);
        }
        cluster.run_for(millis(200));
    }
}

fn cluster() -> Cluster {
    Cluster::new(&[6; 5], 256, MIB)
}

#[test]
fn a_spell_of_overload_changes_few_epochs_and_copies_nothing() {
    let mut cluster = cluster();
    complain(&mut cluster, seconds(25), |_, _| true);
    cluster.settle();
    // The first complaints come before the overload can be told from a fault.
    let untouched = cluster.epochs().filter(|epoch| epoch.number == 1).count();
    assert!(untouched >= 256 * 3 / 4, "only {untouched} shards kept their epochs");
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn a_complaint_that_is_kept_up_is_believed_even_during_overload() {
    let mut cluster = cluster();
    complain(&mut cluster, seconds(31), |_, _| true);
    assert!(cluster.epochs().all(|epoch| epoch.number > 1));
}

#[test]
fn complaints_that_all_involve_one_zone_are_believed_at_once() {
    let mut cluster = cluster();
    let zone = cluster.in_zone('b');
    let crosses_the_cut = |first, second| zone.contains(&first) != zone.contains(&second);
    let is_cut = |epoch: &&ebb_protocol::map::Epoch| {
        epoch.replicas.iter().any(|replica| crosses_the_cut(epoch.primary, replica.member))
    };
    let affected = cluster.epochs().filter(is_cut).count() as u64;
    complain(&mut cluster, millis(200), crosses_the_cut);
    assert!(cluster.epoch_changes() >= affected, "{} of {affected}", cluster.epoch_changes());
}

/// Each primary that `is_slow` reports its own disk.
fn report_disks(cluster: &mut Cluster, is_slow: impl Fn(MemberId) -> bool) {
    let epochs = cluster.map.records().filter_map(|record| Some((record.id, record.active.clone()?.epoch)));
    for (shard, epoch) in epochs.filter(|(_, epoch)| is_slow(epoch.primary)).collect::<Vec<_>>() {
        let news = ShardNews::Stalled(epoch.primary);
        cluster.report(epoch.primary, Report::Shard { shard, epoch: epoch.number, news });
    }
    cluster.run_for(millis(200));
}

#[test]
fn slow_disks_are_left_in_two_zones_and_put_up_with_in_all() {
    let mut everywhere = cluster();
    report_disks(&mut everywhere, |_| true);
    assert!(everywhere.epoch_changes() <= 256 / 4, "{} changes", everywhere.epoch_changes());

    let mut cluster = cluster();
    let slow = [cluster.in_zone('a'), cluster.in_zone('d')].concat();
    let before: Vec<_> = cluster.epochs().map(|epoch| epoch.primary).collect();
    report_disks(&mut cluster, |member| slow.contains(&member));
    assert!(cluster.epochs().zip(before).all(|(epoch, old)| (epoch.primary != old) == slow.contains(&old)));
}

/// Five members in five zones are late for all their primaries. Returns how many shards still have their first
/// epoch and such a follower, after 1 s and after 5.
fn stalled_by_scattered_faults(bystanders_sync_in: Duration) -> [usize; 2] {
    let mut cluster = cluster();
    let disks = cluster.ids().into_iter().map(|member| (member, bystanders_sync_in)).collect();
    cluster.timing = Some(Timing { disks, ..Timing::default() });
    cluster.run_for(seconds(11));
    let faulty = cluster.pick(&[1; 5]);
    let follows = |epoch: &&ebb_protocol::map::Epoch| {
        epoch.number == 1
            && epoch.replicas.iter().any(|it| it.member != epoch.primary && faulty.contains(&it.member))
    };
    [seconds(1), seconds(4)].map(|time| {
        complain(&mut cluster, time, |_, late| faulty.contains(&late));
        cluster.epochs().filter(follows).count()
    })
}

#[test]
fn faults_in_every_zone_are_soon_believed_only_if_the_other_members_are_prompt() {
    assert_eq!(stalled_by_scattered_faults(millis(1)), [0, 0]);
    let [at_first, later] = stalled_by_scattered_faults(millis(300));
    assert!(at_first > 0 && later == at_first, "{at_first}, then {later}");
}

#[test]
fn complaints_about_everyone_are_not_soon_believed_however_prompt_the_heartbeats() {
    let mut cluster = cluster();
    cluster.run_for(seconds(11));
    complain(&mut cluster, seconds(25), |_, _| true);
    assert!(cluster.epochs().filter(|epoch| epoch.number > 1).count() <= 256 / 4);
}

#[test]
fn a_crash_during_overload_is_covered_at_once() {
    let mut cluster = cluster();
    complain(&mut cluster, seconds(1), |_, _| true);
    cluster.kill(MemberId(4));
    assert!(cluster.run_until(Cluster::is_writable) <= millis(50));
}

#[test]
fn a_long_silence_during_overload_is_put_up_with() {
    let mut cluster = cluster();
    complain(&mut cluster, seconds(1), |_, _| true);
    cluster.member(MemberId(4)).frozen = true;
    complain(&mut cluster, seconds(8), |primary, _| primary != MemberId(4));
    assert_eq!(cluster.epoch_changes(), 0);
}

#[test]
fn when_most_members_fall_silent_the_leader_doubts_itself_for_a_few_seconds_only() {
    let mut cluster = Cluster::new(&[9, 9, 2, 2, 2], 64, MIB);
    cluster.pick(&[9, 9]).into_iter().for_each(|member| cluster.member(member).frozen = true);
    cluster.run_for(seconds(3));
    assert_eq!(cluster.epoch_changes(), 0);
    assert!(cluster.run_until(Cluster::is_writable) <= millis(2500));
}

#[test]
fn a_zones_only_member_that_stalled_once_is_left_out_and_taken_back_once() {
    let mut cluster = Cluster::new(&[1; 3], 1, MIB);
    let primary = cluster.epochs().next().unwrap().primary;
    let late = cluster.ids().into_iter().find(|member| *member != primary).unwrap();
    complain(&mut cluster, millis(200), |_, member| member == late);
    cluster.run_for(seconds(4));
    assert!(cluster.is_whole());
    assert_eq!(cluster.epoch_changes(), 2);
}

#[test]
fn a_shard_may_queue_for_some_seconds_at_a_member_that_a_bulk_load_saturates() {
    let mut cluster = Cluster::new(&[3; 5], 10, MIB);
    cluster.timing = Some(Timing { bulk_load: true, ..Timing::default() });
    cluster.run_for(seconds(3));
    let late =
        cluster.epochs().flat_map(|it| it.replicas.iter().filter(|replica| replica.member != it.primary));
    let late = late.map(|replica| replica.member).next().unwrap();
    complain(&mut cluster, seconds(3), |_, member| member == late);
    assert_eq!(cluster.epoch_changes(), 0);
    complain(&mut cluster, seconds(2), |_, member| member == late);
    assert!(cluster.epoch_changes() > 0);
}

/// A round trip to the last zone takes 900 ms. Returns one of its members too.
fn with_a_slow_zone(zones: &[usize]) -> (Cluster, MemberId) {
    let mut cluster = Cluster::new(zones, 16, MIB);
    let slow = cluster.in_zone((b'a' + zones.len() as u8 - 1).into());
    let links = slow.iter().map(|member| (*member, millis(900))).collect();
    cluster.timing = Some(Timing { links, ..Timing::default() });
    cluster.run_for(seconds(5));
    (cluster, slow[0])
}

#[test]
fn answers_that_are_often_late_on_a_slow_link_cost_no_shard_its_third_zone() {
    for zones in [[1, 1, 1], [2, 2, 1], [2, 2, 2]] {
        let (mut cluster, slow) = with_a_slow_zone(&zones);
        let changes = cluster.epoch_changes();
        for _ in 0..20 {
            complain(&mut cluster, millis(400), |primary, late| primary == slow || late == slow);
            cluster.run_for(seconds(1));
            assert_eq!(cluster.epoch_changes(), changes, "{zones:?}");
        }
    }
}

#[test]
fn a_zones_only_member_keeps_its_place_until_a_link_that_has_just_slowed_can_be_timed() {
    for zones in [[1, 1, 1], [2, 2, 1]] {
        let mut cluster = Cluster::new(&zones, 16, MIB);
        cluster.timing = Some(Timing::default());
        cluster.run_for(seconds(5));
        let (slow, changes) = (cluster.in_zone('c')[0], cluster.epoch_changes());
        complain(&mut cluster, millis(1600), |_, late| late == slow);
        assert_eq!(cluster.epoch_changes(), changes, "{zones:?}");
        complain(&mut cluster, seconds(1), |_, late| late == slow);
        assert!(cluster.epoch_changes() > changes, "reads don't wait for a cut link for long");
    }
}

#[test]
fn a_slow_link_that_falls_silent_is_given_up_on_and_sooner_with_a_zone_to_spare() {
    let (mut cluster, slow) = with_a_slow_zone(&[2, 2, 1]);
    let changes = cluster.epoch_changes();
    complain(&mut cluster, seconds(3), |_, late| late == slow);
    assert!(cluster.epoch_changes() > changes);

    let (cluster, slow) = with_a_slow_zone(&[2, 2, 2, 2]);
    assert!(cluster.epochs().all(|epoch| epoch.replica(slow).is_none()));
}

#[test]
fn a_member_on_a_slow_link_is_waited_for_if_its_quick_mate_has_a_full_disk() {
    let mut cluster = Cluster::new(&[2, 2, 2], 16, MIB);
    let (slow, mate) = (cluster.in_zone('c')[0], cluster.in_zone('c')[1]);
    cluster.member(mate).disk_free_bytes = MIB;
    cluster.run_for(seconds(5));
    assert!(cluster.is_writable() && cluster.epochs().all(|epoch| epoch.replica(mate).is_none()));
    cluster.timing = Some(Timing { links: [(slow, millis(900))].into(), ..Timing::default() });
    cluster.run_for(millis(500));
    let changes = cluster.epoch_changes();
    complain(&mut cluster, millis(600), |primary, late| primary == slow || late == slow);
    assert_eq!(cluster.epoch_changes(), changes);
}

#[test]
fn a_member_on_a_slow_link_is_not_waited_for_if_its_zone_has_a_quick_one() {
    for zones in [[3, 3, 3], [2, 2, 2], [1, 1, 2]] {
        let mut cluster = Cluster::new(&zones, 16, MIB);
        let slow = cluster.in_zone('c')[0];
        cluster.timing = Some(Timing { links: [(slow, millis(900))].into(), ..Timing::default() });
        // Its links have been timed, but it isn't sidelined yet.
        cluster.run_for(millis(500));
        let leads_and_follows = |cluster: &Cluster| {
            let named = || cluster.epochs().filter(|epoch| epoch.replica(slow).is_some());
            [true, false].map(|leads| named().any(|epoch| (epoch.primary == slow) == leads))
        };
        assert_eq!(leads_and_follows(&cluster), [true; 2], "{zones:?}");
        complain(&mut cluster, millis(600), |primary, late| primary == slow || late == slow);
        assert_eq!(leads_and_follows(&cluster), [false; 2], "{zones:?}");
        assert!(cluster.is_writable(), "{zones:?}");
    }
}
