//! Members that answer, but much later than the others.

use std::collections::BTreeSet;
use std::time::Duration;

use ebb_protocol::admin::{AdminReply, Change, Hindrance, MemberSpec};
use ebb_protocol::control::{OVERDUE, Report};
use ebb_protocol::{MemberId, ShardId};

use crate::support::{Cluster, GIB, MIB, Timing, millis, seconds};
use crate::whole_sets::assert_they_may_go;

const SLOW: MemberId = MemberId(2);

fn loaded(zones: &[usize], shard_bytes: u64) -> Cluster {
    let mut cluster = Cluster::new(zones, 64, shard_bytes);
    cluster.timing = Some(Timing::default());
    cluster
}

fn timing(cluster: &mut Cluster) -> &mut Timing {
    cluster.timing.as_mut().unwrap()
}

fn slow_disks(cluster: &mut Cluster, members: impl IntoIterator<Item = MemberId>) {
    timing(cluster).disks.extend(members.into_iter().map(|member| (member, millis(80))));
}

fn serves(cluster: &Cluster, member: MemberId) -> bool {
    cluster.epochs().any(|epoch| epoch.replica(member).is_some())
}

fn named_as(cluster: &mut Cluster, kind: Hindrance) -> BTreeSet<MemberId> {
    cluster.observe().blocked.into_iter().filter(|it| it.kind == kind).flat_map(|it| it.members).collect()
}

/// Every shard must keep three zones and two full copies, and `holds` must hold throughout.
#[track_caller]
fn watch(cluster: &mut Cluster, time: Duration, holds: impl Fn(&Cluster) -> bool) {
    let until = cluster.now + time;
    cluster.run_until(|cluster| {
        assert!(cluster.epochs().all(|epoch| epoch.takes_writes() && epoch.full_copies() >= 2));
        assert!(holds(cluster), "at {:?}", cluster.now);
        cluster.now >= until
    });
}

#[test]
fn a_slow_disk_or_link_leaves_the_epochs_within_seconds_and_its_shards_are_made_whole() {
    for cause in ["its disk's syncs", "its answers to other members"] {
        let mut cluster = loaded(&[3; 5], 10 * MIB);
        let Timing { disks, links, .. } = timing(&mut cluster);
        if cause.contains("disk") { disks } else { links }.insert(SLOW, millis(80));
        assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(3));
        assert_eq!(named_as(&mut cluster, Hindrance::Sidelined), [SLOW].into());
        cluster.assert_blocked_by(cause);
        watch(&mut cluster, seconds(15), |cluster| !serves(cluster, SLOW));
        assert!(cluster.is_whole() && cluster.observe().balanced);
    }
}

#[test]
fn stalls_on_one_link_or_another_are_pinned_on_the_members_that_they_share() {
    lossy_members_are_found(0);
}

#[test]
fn two_lossy_members_of_five_are_sidelined() {
    for (seed, chance) in (0..6).flat_map(|seed| [0.05, 0.2, 0.5].map(|chance| (seed, chance))) {
        let mut cluster = Cluster::empty(seed, Default::default()).create(&[1; 5], 64, MIB);
        let lossy = [SLOW, MemberId(5)];
        cluster.timing = Some(Timing::default());
        cluster.run_for(seconds(2));
        timing(&mut cluster).stalls = lossy.map(|member| (member, chance)).into();
        assert!(cluster.run_until(|it| lossy.iter().all(|member| !serves(it, *member))) <= seconds(20));
        assert_eq!(named_as(&mut cluster, Hindrance::Sidelined), lossy.into());
    }
}

#[test]
fn one_member_of_four_that_seldom_stalls_is_soon_sidelined() {
    let took = |seed| {
        let mut cluster = Cluster::empty(seed, Default::default()).create(&[1; 4], 64, MIB);
        cluster.timing = Some(Timing::default());
        cluster.run_for(seconds(2));
        timing(&mut cluster).stalls = [(SLOW, 0.02)].into();
        cluster.run_until(|it| !serves(it, SLOW))
    };
    let times = Vec::from_iter((0..9).map(took));
    assert!(times.iter().all(|time| *time <= seconds(40)), "{times:?}");
}

#[test]
fn no_two_of_five_are_blamed_for_stalls_all_over_the_network() {
    for (seed, chance) in (1..=20).flat_map(|seed| [0.01, 0.03].map(|chance| (seed, chance))) {
        let mut cluster = Cluster::empty(seed, Default::default()).create(&[1; 5], 64, MIB);
        let stalls = cluster.ids().into_iter().map(|member| (member, chance)).collect();
        cluster.timing = Some(Timing { stalls, ..Timing::default() });
        watch(&mut cluster, seconds(20), |cluster| cluster.epoch_changes() == 0);
    }
}

#[test]
#[ignore = "expected to fail"]
fn stalls_are_judged_rightly_for_any_seed() {
    for seed in 1..=40 {
        lossy_members_are_found(seed);
        nobody_is_blamed(seed);
    }
}

fn lossy_members_are_found(seed: u64) {
    for lossy in [vec![SLOW], vec![SLOW, MemberId(7)]] {
        let mut cluster = Cluster::empty(seed, Default::default()).create(&[3; 5], 64, MIB);
        cluster.timing = Some(Timing::default());
        timing(&mut cluster).stalls = lossy.iter().map(|member| (*member, 0.03)).collect();
        let is_out = |cluster: &Cluster| lossy.iter().all(|member| !serves(cluster, *member));
        assert!(cluster.run_until(is_out) <= seconds(20));
        cluster.assert_blocked_by("its answers to other members");
        watch(&mut cluster, seconds(90), is_out);
        assert_eq!(Vec::from_iter(named_as(&mut cluster, Hindrance::Sidelined)), lossy);

        timing(&mut cluster).stalls.clear();
        cluster.run_until(|cluster| lossy.iter().all(|member| serves(cluster, *member)));
    }
}

#[test]
fn nobody_is_blamed_for_stalls_all_over_the_network() {
    nobody_is_blamed(0);
}

/// Chance counts for most while there have been few stalls.
#[test]
fn nobody_is_blamed_for_the_first_stalls_whatever_the_seed() {
    for (seed, chance) in (1..=40).flat_map(|seed| [0.003, 0.01].map(|chance| (seed, chance))) {
        let mut cluster = Cluster::empty(seed, Default::default()).create(&[3; 5], 64, MIB);
        let stalls = cluster.ids().into_iter().map(|member| (member, chance)).collect();
        cluster.timing = Some(Timing { stalls, ..Timing::default() });
        watch(&mut cluster, seconds(15), |cluster| cluster.epoch_changes() == 0);
    }
}

fn nobody_is_blamed(seed: u64) {
    // Among 90, some members have so few partners that half of them often stall at once.
    for (in_a_zone, shards, chance) in
        [(3, 64, 0.0003), (3, 64, 0.001), (3, 64, 0.003), (3, 64, 0.01), (9, 64, 0.01), (18, 360, 0.01)]
    {
        let mut cluster = Cluster::empty(seed, Default::default()).create(&[in_a_zone; 5], shards, MIB);
        cluster.timing = Some(Timing::default());
        timing(&mut cluster).stalls = cluster.ids().into_iter().map(|member| (member, chance)).collect();
        watch(&mut cluster, seconds(180), |cluster| cluster.epoch_changes() == 0);
    }
}

#[test]
fn a_network_that_stalls_all_over_moves_no_data_however_the_shards_lie() {
    for shards in 60..72 {
        let mut cluster = Cluster::new(&[3; 5], shards, MIB);
        cluster.timing = Some(Timing::default());
        timing(&mut cluster).stalls = cluster.ids().into_iter().map(|member| (member, 0.01)).collect();
        watch(&mut cluster, seconds(120), |cluster| cluster.totals.copied_bytes == 0);
    }
}

#[test]
fn a_slow_link_is_found_among_four_members_who_all_share_it() {
    let mut cluster = loaded(&[1; 4], MIB);
    cluster.run_for(seconds(1));
    timing(&mut cluster).links.insert(SLOW, millis(150));
    assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(3));
}

#[test]
fn a_trouble_that_passes_costs_no_copy() {
    let mut cluster = loaded(&[3; 5], 10 * MIB);
    slow_disks(&mut cluster, [SLOW]);
    cluster.run_until(|cluster| !serves(cluster, SLOW));
    timing(&mut cluster).disks.clear();
    cluster.settle();
    assert!(serves(&cluster, SLOW));
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn a_cured_member_is_back_within_three_seconds_though_the_network_is_never_quite_calm() {
    let mut cluster = loaded(&[3; 5], 10 * MIB);
    timing(&mut cluster).links.insert(SLOW, millis(500));
    cluster.run_for(seconds(5));
    assert!(!serves(&cluster, SLOW));
    timing(&mut cluster).links.clear();
    timing(&mut cluster).stalls.insert(SLOW, 0.03);
    assert!(cluster.run_until(|cluster| serves(cluster, SLOW)) <= seconds(3));

    let mut cluster = loaded(&[3; 5], 10 * MIB);
    slow_disks(&mut cluster, [SLOW]);
    cluster.run_for(seconds(5));
    timing(&mut cluster).disks.clear();
    assert!(cluster.run_until(|cluster| serves(cluster, SLOW)) <= seconds(2));
}

#[test]
fn a_member_that_is_not_in_doubt_when_its_disk_recovers_is_never_sidelined() {
    let mut outcomes = BTreeSet::new();
    for slow_for in (400..3200).step_by(200) {
        let mut cluster = loaded(&[3; 5], 10 * MIB);
        timing(&mut cluster).disks.insert(SLOW, millis(120));
        cluster.run_for(millis(slow_for));
        timing(&mut cluster).disks.clear();
        let kinds = [Hindrance::InDoubt, Hindrance::Sidelined];
        let named = kinds.into_iter().position(|kind| !named_as(&mut cluster, kind).is_empty());
        if named.is_none() {
            watch(&mut cluster, seconds(3), |cluster| serves(cluster, SLOW));
        }
        outcomes.insert(named);
        cluster.run_for(seconds(2));
        assert!(named_as(&mut cluster, Hindrance::InDoubt).is_empty());
    }
    assert_eq!(outcomes.len(), 3, "{outcomes:?}");
}

#[test]
fn a_sidelined_survivor_takes_its_copies_and_is_recalled_for_the_proof_and_no_longer() {
    let [(sound, _), (mut cluster, leavers)] = [false, true].map(|is_slow| {
        let mut cluster = loaded(&[3; 5], GIB);
        cluster.bandwidth = 400 * MIB;
        if is_slow {
            timing(&mut cluster).disks.insert(SLOW, millis(900));
            cluster.run_until(|cluster| !serves(cluster, SLOW));
        }
        let leavers = cluster.pick(&[1; 5]);
        cluster.exclude(&leavers);
        cluster.run_until(|cluster| cluster.is_whole() && cluster.bytes_on(&leavers) == 0);
        (cluster, leavers)
    });
    cluster.assert_blocked_by("recalled for a proof");
    assert_eq!(named_as(&mut cluster, Hindrance::InDoubt), [SLOW].into());
    assert!(cluster.epochs().all(|epoch| epoch.primary != SLOW));
    assert!(matches!(cluster.try_change(Change::ProveAndRetire(leavers)), AdminReply::Proved(_)));
    assert!(cluster.totals.copied_bytes <= sound.totals.copied_bytes * 102 / 100);
    assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(6));
}

#[test]
fn a_member_whose_network_is_full_of_copies_is_not_blamed_for_its_answers() {
    let mut cluster = loaded(&[3; 5], 200 * MIB);
    timing(&mut cluster).queueing_behind_copies = millis(500);
    let newcomer = cluster.grow(&[1])[0];
    watch(&mut cluster, seconds(12), |cluster| cluster.process(newcomer).told.sidelined.is_none());
    assert!(serves(&cluster, newcomer) && !cluster.observe().balanced, "the copies must outlast the watch");
}

#[test]
fn a_slow_machine_in_a_bulk_load_is_not_blamed_however_long_its_queues() {
    for is_its_disk in [false, true] {
        let mut cluster = loaded(&[3; 5], MIB);
        let Timing { disks, links, bulk_load, .. } = timing(&mut cluster);
        *bulk_load = true;
        if is_its_disk { disks } else { links }.insert(SLOW, seconds(2));
        watch(&mut cluster, seconds(30), |cluster| cluster.epoch_changes() == 0);
    }
}

#[test]
fn trials_grow_rarer_hold_up_no_write_and_end_once_it_is_quick() {
    let mut cluster = loaded(&[2; 5], 10 * MIB);
    slow_disks(&mut cluster, [SLOW]);
    let is_tried = |cluster: &Cluster| {
        assert!(!serves(cluster, SLOW));
        cluster.map.records().any(|record| record.names(SLOW))
    };
    cluster.run_until(|cluster| !serves(cluster, SLOW));
    cluster.run_for(seconds(1));
    let gaps = [(); 2].map(|()| {
        cluster.run_until(|cluster| !is_tried(cluster));
        cluster.run_until(is_tried)
    });
    // The plan that begins a trial may also move a primary.
    cluster.run_for(millis(50));
    assert!(is_tried(&cluster) && cluster.observe().balanced, "an operation would wait for the trial");
    assert!(gaps[0] >= seconds(29) && gaps[1] >= seconds(59), "{gaps:?}");
    cluster.run_until(|cluster| !is_tried(cluster));

    timing(&mut cluster).disks.clear();
    cluster.run_until(|cluster| serves(cluster, SLOW));
    cluster.settle();
    assert!(cluster.skew().0 < 1.2 && cluster.observe().blocked.is_empty());
}

#[test]
fn an_emptied_survivor_is_tried_only_after_the_leavers_have_gone() {
    let mut cluster = loaded(&[3; 5], 100 * MIB);
    slow_disks(&mut cluster, [SLOW]);
    let leavers = cluster.pick(&[1; 5]);
    cluster.exclude(&leavers);
    let is_named = |cluster: &Cluster| cluster.map.records().any(|record| record.names(SLOW));
    cluster.run_until(|it| it.is_whole() && it.bytes_on(&leavers) == 0 && !is_named(it));
    timing(&mut cluster).disks.clear();
    watch(&mut cluster, seconds(60), |cluster| !is_named(cluster));

    assert_they_may_go(&mut cluster, &leavers);
    cluster.run_until(|cluster| serves(cluster, SLOW));
    cluster.settle();
    assert!(cluster.skew().0 < 1.2 && cluster.observe().blocked.is_empty());
}

#[test]
fn a_trial_gives_way_to_a_drain() {
    let mut cluster = loaded(&[3; 5], 100 * MIB);
    slow_disks(&mut cluster, [SLOW]);
    cluster.member(SLOW).slow_disk = Some(MIB);
    cluster.run_for(seconds(20));
    // Only its copies are still slow, so the trial would last as long as they do.
    timing(&mut cluster).disks.clear();
    cluster.run_until(|cluster| cluster.map.records().any(|record| record.names(SLOW)));
    let leavers = cluster.pick(&[1; 5]);
    cluster.exclude(&leavers);
    assert!(cluster.run_until(|it| it.is_whole() && it.bytes_on(&leavers) == 0) < seconds(10));
}

#[test]
fn a_new_leader_keeps_it_out() {
    let mut cluster = loaded(&[3; 5], 10 * MIB);
    slow_disks(&mut cluster, [SLOW]);
    cluster.run_until(|cluster| !serves(cluster, SLOW));
    for _ in 0..3 {
        cluster.change_leader();
        watch(&mut cluster, seconds(5), |cluster| !serves(cluster, SLOW));
    }
}

#[test]
fn a_crowded_disk_a_distant_zone_a_hot_shard_and_a_hiccup_change_no_epoch() {
    let stories: [fn(&mut Cluster); 5] = [
        |cluster| slow_disks(cluster, cluster.ids()),
        |cluster| slow_disks(cluster, cluster.ids().into_iter().step_by(3)),
        |cluster| {
            timing(cluster).links = cluster.in_zone('e').into_iter().map(|it| (it, millis(150))).collect()
        },
        |cluster| {
            timing(cluster).hot_shard = Some(ShardId(0));
            let replicas = cluster.epochs().next().unwrap().replicas.clone();
            slow_disks(cluster, replicas.iter().map(|replica| replica.member));
        },
        |cluster| {
            slow_disks(cluster, [SLOW]);
            cluster.run_for(seconds(2));
            timing(cluster).disks.clear();
        },
    ];
    for story in stories {
        let mut cluster = loaded(&[6, 6, 6, 6, 1], MIB);
        story(&mut cluster);
        watch(&mut cluster, seconds(10), |cluster| cluster.epoch_changes() == 0);
    }
}

#[test]
fn a_zone_that_turns_slow_or_lossy_is_sidelined_and_named_under_any_leader_until_it_is_quick() {
    for (fault, within) in [("disks", 3), ("links", 3), ("loss", 30)] {
        let mut cluster = loaded(&[6, 6, 6, 6, 3], MIB);
        cluster.run_for(seconds(1));
        let zone = cluster.in_zone('e');
        let Timing { disks, links, stalls, jitter, .. } = timing(&mut cluster);
        *jitter = true;
        match fault {
            "loss" => stalls.extend(zone.iter().map(|member| (*member, 0.03))),
            _ => if fault == "disks" { disks } else { links }
                .extend(zone.iter().map(|member| (*member, millis(150)))),
        }
        let is_out = |cluster: &Cluster| zone.iter().all(|member| !serves(cluster, *member));
        assert!(cluster.run_until(is_out) <= seconds(within), "{fault}");
        cluster.change_leader();
        watch(&mut cluster, seconds(4), is_out);
        assert_eq!(Vec::from_iter(named_as(&mut cluster, Hindrance::Sidelined)), zone);
        if fault != "loss" {
            cluster.assert_blocked_by("zone e (");
        }
        *timing(&mut cluster) = Timing::default();
        cluster.run_until(|cluster| zone.iter().all(|member| serves(cluster, *member)));
    }
}

#[test]
fn a_slow_zone_that_is_needed_or_was_never_quicker_stays_and_is_named() {
    for (zones, has_slow_disks) in [(&[3; 3][..], true), (&[3; 3], false), (&[3; 5], false)] {
        let mut cluster = loaded(zones, MIB);
        let zone = cluster.in_zone('c').into_iter().map(|member| (member, millis(150)));
        let Timing { disks, links, .. } = timing(&mut cluster);
        if has_slow_disks { disks } else { links }.extend(zone);
        watch(&mut cluster, seconds(10), |cluster| cluster.epoch_changes() == 0);
        cluster.assert_blocked_by("zone c ");
        assert_eq!(cluster.observe().blocked.len(), 1);
    }
}

#[test]
fn two_members_on_slow_links_are_both_found_among_three_zones() {
    for (in_a_zone, shards) in [(2, 16), (3, 16), (3, 64)] {
        let mut cluster = Cluster::new(&[in_a_zone; 3], shards, MIB);
        let slow = cluster.pick(&[0, 1, 1]);
        cluster.timing = Some(Timing::default());
        cluster.run_for(seconds(1));
        timing(&mut cluster).links = slow.iter().map(|member| (*member, millis(900))).collect();
        watch(&mut cluster, seconds(3), |_| true);
        assert_eq!(
            named_as(&mut cluster, Hindrance::Sidelined),
            slow,
            "{in_a_zone} in a zone, {shards} shards"
        );
        cluster.run_until(|cluster| slow.iter().all(|member| !serves(cluster, *member)));
    }
}

#[test]
fn nobody_is_blamed_for_a_whole_zone_whose_link_has_always_been_uneven() {
    let mut cluster = loaded(&[6, 6, 6, 6, 3], MIB);
    let zone = cluster.in_zone('e').into_iter().map(|member| (member, millis(150)));
    let Timing { links, jitter, .. } = timing(&mut cluster);
    *jitter = true;
    links.extend(zone);
    watch(&mut cluster, seconds(10), |cluster| cluster.epoch_changes() == 0);
}

#[test]
fn a_proof_gets_longer_only_for_a_needed_member_that_is_a_second_away() {
    for (zones, round_trip, stretches) in
        [(&[2, 2, 1][..], 900, false), (&[2, 2, 1], 2000, true), (&[2, 2, 1, 2], 2000, false)]
    {
        let mut cluster = loaded(zones, MIB);
        let far = cluster.in_zone('c')[0];
        timing(&mut cluster).links.insert(far, millis(round_trip));
        cluster.run_for(seconds(10));
        assert_eq!(!cluster.observe().proof_stretch.is_zero(), stretches, "{zones:?}, {round_trip} ms");
    }
}

#[test]
fn the_third_replica_leads_the_shards_that_one_slow_link_would_hold_up() {
    let mut cluster = loaded(&[1; 5], MIB);
    cluster.run_for(seconds(1));
    let ends = [MemberId(2), MemberId(4)];
    let is_used = |cluster: &Cluster| {
        cluster
            .epochs()
            .any(|it| ends.contains(&it.primary) && ends.iter().all(|end| it.replica(*end).is_some()))
    };
    assert!(is_used(&cluster));
    timing(&mut cluster).pairs.insert(ends, millis(150));
    assert!(cluster.run_until(|cluster| !is_used(cluster)) <= seconds(3));
    cluster.assert_blocked_by("the link between");
    watch(&mut cluster, seconds(25), |cluster| !is_used(cluster) && cluster.is_whole());
    timing(&mut cluster).pairs.clear();
    cluster.run_until(is_used);
    assert_eq!(cluster.totals.copied_bytes, 0);
}

/// Freezes the member while a primary says that it waits for it. Returns how long it stayed in the epochs.
fn pause_under_writes(cluster: &mut Cluster, time: Duration) -> Duration {
    let (primary, mut served_for) = (cluster.in_zone('e')[0], Duration::ZERO);
    cluster.member(SLOW).frozen = true;
    for waited in (50..=time.as_millis() as u64).step_by(50).map(millis) {
        served_for += millis(50) * serves(cluster, SLOW).into();
        cluster.run_for(millis(50));
        if waited >= OVERDUE && serves(cluster, SLOW) {
            cluster.report(primary, Report::Overdue([(SLOW, waited)].into()));
        }
    }
    cluster.member(SLOW).frozen = false;
    served_for
}

#[test]
fn in_a_calm_cluster_a_pause_holds_writes_for_half_a_second_and_a_third_one_not_at_all() {
    let mut cluster = loaded(&[3; 5], MIB);
    cluster.run_for(seconds(5));
    let held = [(); 3].map(|()| {
        let held = pause_under_writes(&mut cluster, millis(700));
        cluster.run_for(seconds(4));
        held
    });
    assert!(held[..2].iter().all(|it| (OVERDUE..=millis(500)).contains(it)) && held[2].is_zero(), "{held:?}");
    cluster.run_until(|cluster| serves(cluster, SLOW));
    assert_eq!(cluster.totals.copied_bytes, 0);
}

#[test]
fn a_disk_with_a_hiccup_now_and_then_is_not_kept_out_for_good() {
    for every in [10, 15, 25] {
        let mut cluster = loaded(&[3; 5], MIB);
        cluster.run_for(seconds(5));
        let mut is_out = Vec::new();
        for _ in 0..300 / every {
            timing(&mut cluster).disks.insert(SLOW, millis(300));
            cluster.report(SLOW, Report::Overdue([(SLOW, OVERDUE)].into()));
            cluster.run_for(millis(250));
            timing(&mut cluster).disks.clear();
            for _ in 0..every {
                cluster.run_for(seconds(1));
                is_out.push(!serves(&cluster, SLOW));
            }
        }
        let spells = Vec::from_iter(is_out.split(|out| !out).map(<[_]>::len).filter(|it| *it > 0));
        assert!(spells.iter().all(|it| *it <= 23), "out for {spells:?} s");
        assert!((1..100).contains(&spells.iter().sum::<usize>()), "out for {spells:?} s");
        assert_eq!(cluster.totals.copied_bytes, 0);
    }
}

#[test]
fn a_short_pause_is_waited_out_where_cores_or_disks_have_lately_kept_members_waiting() {
    let stories: [fn(&mut Cluster); 3] = [
        |cluster| timing(cluster).starved = cluster.ids().into_iter().map(|it| (it, millis(100))).collect(),
        |cluster| timing(cluster).starved = [(SLOW, millis(100))].into(),
        |cluster| slow_disks(cluster, cluster.ids()),
    ];
    for story in stories {
        let mut cluster = loaded(&[3; 5], MIB);
        cluster.run_for(seconds(5));
        story(&mut cluster);
        cluster.run_for(seconds(1));
        timing(&mut cluster).disks.clear();
        cluster.run_for(seconds(4));
        pause_under_writes(&mut cluster, millis(700));
        assert_eq!(cluster.epoch_changes(), 0);
    }
}

#[test]
fn in_a_calm_cluster_a_hung_disk_is_left_at_once_unless_other_zones_hang_too() {
    for (in_each_zone, is_left) in [(&[1][..], true), (&[3], true), (&[1, 1, 1], false)] {
        let mut cluster = loaded(&[3; 5], MIB);
        cluster.run_for(seconds(5));
        let (hung, now) = (cluster.pick(in_each_zone), cluster.now);
        timing(&mut cluster).hung = hung.iter().map(|member| (*member, now)).collect();
        cluster.run_for(OVERDUE);
        let waits = hung.iter().map(|member| (*member, OVERDUE));
        hung.iter().for_each(|member| cluster.report(*member, Report::Overdue(waits.clone().collect())));
        cluster.run_for(millis(200));
        assert_eq!(hung.iter().all(|member| !serves(&cluster, *member)), is_left);
        assert_eq!(cluster.epoch_changes() > 0, is_left);
    }
}

#[test]
fn the_member_at_which_a_bulk_load_queues_is_blamed_only_if_it_stays_slow_afterwards() {
    let mut cluster = loaded(&[3; 5], MIB);
    timing(&mut cluster).bulk_load = true;
    slow_disks(&mut cluster, [SLOW]);
    watch(&mut cluster, seconds(30), |cluster| cluster.epoch_changes() == 0);
    timing(&mut cluster).bulk_load = false;
    assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(6));
}

#[test]
fn a_member_is_not_blamed_for_the_copies_that_it_receives() {
    let mut cluster = loaded(&[3; 5], 300 * MIB);
    timing(&mut cluster).receiving = millis(80);
    let newcomer = cluster.grow(&[1])[0];
    cluster.run_until(|cluster| serves(cluster, newcomer));
    watch(&mut cluster, seconds(10), |cluster| cluster.process(newcomer).told.sidelined.is_none());
    assert!(!cluster.observe().balanced, "the copies must outlast the watch");
}

#[test]
fn a_slow_member_stays_if_its_data_has_no_other_zone_or_no_room() {
    let mut alone_in_its_zone = loaded(&[1, 3, 3], MIB);
    slow_disks(&mut alone_in_its_zone, [MemberId(1)]);

    let mut nearly_full = loaded(&[2; 3], 10 * MIB);
    let specs =
        nearly_full.members.values().map(|it| MemberSpec { capacity_bytes: 700 * MIB, ..it.spec.clone() });
    let admit = Change::Admit(specs.collect());
    nearly_full.change(admit);
    slow_disks(&mut nearly_full, [MemberId(1)]);

    // Keeping it off the path for a while takes no room.
    assert!(nearly_full.run_until(|cluster| !serves(cluster, MemberId(1))) <= seconds(3));
    nearly_full.run_until(|cluster| serves(cluster, MemberId(1)));
    nearly_full.run_for(seconds(1));

    for mut cluster in [alone_in_its_zone, nearly_full] {
        let changes = cluster.epoch_changes();
        watch(&mut cluster, seconds(70), |it| it.epoch_changes() == changes && it.totals.copied_bytes == 0);
        assert_eq!(named_as(&mut cluster, Hindrance::SlowMember), [MemberId(1)].into());
    }
}

#[test]
fn a_zones_only_member_is_found_once_its_link_is_slower_than_it_was() {
    let mut cluster = loaded(&[1; 5], MIB);
    cluster.run_for(seconds(1));
    timing(&mut cluster).links.insert(SLOW, millis(150));
    assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(3));
    watch(&mut cluster, seconds(90), |cluster| !serves(cluster, SLOW));
}

#[test]
fn a_fifth_of_the_members_at_most_are_sidelined_and_no_shard_loses_two_at_once() {
    let mut cluster = loaded(&[4; 5], 100 * MIB);
    let replicas = cluster.epochs().next().unwrap().replicas.clone();
    slow_disks(&mut cluster, replicas.iter().map(|replica| replica.member));
    watch(&mut cluster, seconds(25), |_| true);
    let zones = ('a'..='e').map(|zone| cluster.in_zone(zone));
    let untouched = zones.filter(|zone| replicas.iter().all(|replica| !zone.contains(&replica.member)));
    for member in Vec::from_iter(untouched.map(|zone| zone[0])) {
        slow_disks(&mut cluster, [member]);
        watch(&mut cluster, seconds(25), |_| true);
    }
    let sidelined = named_as(&mut cluster, Hindrance::Sidelined);
    assert_eq!((sidelined.len(), named_as(&mut cluster, Hindrance::SlowMember).len()), (4, 1));
    assert!(cluster.is_whole() && sidelined.iter().all(|member| !serves(&cluster, *member)));
}

#[test]
fn a_slow_member_keeps_its_data_for_about_as_long_as_moving_it_would_take_under_any_leader() {
    let mut cluster = loaded(&[3; 5], 8 * GIB);
    let held = cluster.bytes_on(&[SLOW].into());
    slow_disks(&mut cluster, [SLOW]);
    cluster.run_until(|cluster| !serves(cluster, SLOW));
    cluster.change_leader();
    watch(&mut cluster, seconds(held / GIB), |it| !serves(it, SLOW) && it.totals.copied_bytes == 0);
    assert!(cluster.run_until(|cluster| cluster.totals.copied_bytes > 0) < seconds(20));
}

#[test]
fn a_member_is_not_blamed_for_its_own_throttling_or_for_a_flood_of_requests() {
    let stories: [fn(&mut Timing); 2] = [
        |timing| timing.throttles = [(SLOW, millis(200))].into(),
        |timing| timing.flooded = [(SLOW, millis(200))].into(),
    ];
    for story in stories {
        let mut cluster = loaded(&[3; 5], MIB);
        story(timing(&mut cluster));
        watch(&mut cluster, seconds(30), |cluster| cluster.epoch_changes() == 0);
        timing(&mut cluster).disks.insert(SLOW, seconds(1));
        assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(3));
    }
}

/// Most members are quick at any one moment, as on a machine with far more processes than cores.
#[test]
fn where_members_are_starved_in_turn_the_worst_off_is_neither_sidelined_nor_down() {
    let mut cluster = loaded(&[6; 5], MIB);
    timing(&mut cluster).hiccups = 0.1;
    cluster.run_for(seconds(5));
    timing(&mut cluster).disks.insert(SLOW, seconds(1));
    for is_frozen in [false, true].repeat(8) {
        cluster.member(SLOW).frozen = is_frozen;
        watch(&mut cluster, seconds(if is_frozen { 2 } else { 6 }), |cluster| cluster.epoch_changes() == 0);
    }
    cluster.member(SLOW).frozen = false;
    timing(&mut cluster).hiccups = 0.0;
    assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(10));
}

#[test]
fn once_more_than_a_few_members_have_waited_for_a_core_the_next_is_waited_for_too() {
    for (starved, is_waited_for) in [(3, false), (4, true)] {
        let mut cluster = loaded(&[6; 5], MIB);
        for member in (1..=starved).map(|it| MemberId(7 * it)) {
            timing(&mut cluster).starved.insert(member, millis(900));
            cluster.run_for(seconds(2));
        }
        cluster.pause(SLOW, seconds(2));
        cluster.run_for(seconds(3));
        assert_eq!(cluster.epoch_changes() == 0, is_waited_for, "after {starved} members");

        cluster.run_for(seconds(30));
        cluster.member(SLOW).frozen = true;
        assert!(cluster.run_until(|cluster| !serves(cluster, SLOW)) <= seconds(2));
    }
}

/// With two members in each zone, a member's links are often the only ones between its zone and another, and their
/// delay must not pass for distance.
#[test]
fn a_150_ms_link_is_found_whichever_of_ten_members_has_it() {
    for (shards, slow) in
        [10, 20, 32].into_iter().flat_map(|shards| (1..=10).map(move |id| (shards, MemberId(id))))
    {
        let mut cluster = Cluster::new(&[2; 5], shards, MIB);
        cluster.timing = Some(Timing { links: [(slow, millis(150))].into(), ..Timing::default() });
        assert!(cluster.run_until(|cluster| !serves(cluster, slow)) <= seconds(3), "{slow}, {shards} shards");
        assert_eq!(named_as(&mut cluster, Hindrance::Sidelined), [slow].into());
    }
}

#[test]
fn a_shrink_that_needs_the_sidelined_member_takes_it_back() {
    let mut cluster = loaded(&[2; 3], MIB);
    slow_disks(&mut cluster, [MemberId(1)]);
    cluster.run_for(seconds(15));
    assert!(!serves(&cluster, MemberId(1)));
    let leavers = cluster.pick(&[1, 1, 1]);
    cluster.exclude(&leavers);
    cluster.run_until(|cluster| cluster.is_whole() && cluster.bytes_on(&leavers) == 0);
}

#[test]
fn a_slow_leaver_or_survivor_does_not_hold_a_drain() {
    for slow in [SLOW, MemberId(3)] {
        let mut cluster = loaded(&[3; 5], 400 * MIB);
        slow_disks(&mut cluster, [slow]);
        cluster.member(slow).slow_disk = Some(MIB);
        let leavers = cluster.pick(&[1; 5]);
        cluster.exclude(&leavers);
        let is_drained = |it: &Cluster| it.is_whole() && it.bytes_on(&leavers) == 0 && !serves(it, slow);
        assert!(cluster.run_until(is_drained) < seconds(40));
    }
}

#[test]
fn a_slow_survivor_fails_its_trial_though_it_is_the_last_to_be_receiving() {
    let mut cluster = loaded(&[3; 5], 100 * MIB);
    slow_disks(&mut cluster, [SLOW]);
    cluster.member(SLOW).slow_disk = Some(10 * MIB);
    let leavers = cluster.pick(&[1; 5]);
    assert!(!leavers.contains(&SLOW));
    cluster.exclude(&leavers);
    let took = cluster.run_until(|it| it.is_whole() && it.bytes_on(&leavers) == 0 && !serves(it, SLOW));
    assert!(took < seconds(12), "{took:?}");
}

#[test]
fn a_few_hung_disks_are_replaced_and_rebuilt_but_one_that_all_share_is_waited_for() {
    let mut cluster = loaded(&[6; 5], MIB);
    cluster.run_for(seconds(11));
    // One in each zone, and two of a cell at most, so that no shard has all of its replicas on them.
    let hung = Vec::from_iter(('a'..).zip([5, 5, 3, 3, 1]).map(|(zone, index)| cluster.in_zone(zone)[index]));
    let now = cluster.now;
    timing(&mut cluster).hung = hung.iter().map(|member| (*member, now)).collect();
    assert!(cluster.run_until(|cluster| hung.iter().all(|member| !serves(cluster, *member))) < seconds(9));
    assert!(cluster.run_until(Cluster::is_whole) < seconds(15));

    let mut cluster = loaded(&[6; 5], MIB);
    timing(&mut cluster).hung = cluster.ids().into_iter().map(|member| (member, cluster.now)).collect();
    watch(&mut cluster, seconds(40), |cluster| cluster.epoch_changes() == 0);
}

#[test]
fn epochs_that_two_hung_disks_hold_up_do_not_pass_for_congestion() {
    let mut cluster = loaded(&[2; 5], MIB);
    cluster.run_for(seconds(11));
    let (hung, now) = ([cluster.in_zone('a')[0], cluster.in_zone('e')[1]], cluster.now);
    timing(&mut cluster).hung = hung.iter().map(|member| (*member, now)).collect();
    let leavers = cluster.pick(&[1, 1, 1, 1, 0]);
    cluster.exclude(&leavers);
    let took = cluster.run_until(|cluster| hung.iter().all(|member| !serves(cluster, *member)));
    assert!(took < seconds(12), "{took:?}");
}

#[test]
fn it_serves_again_where_a_zone_is_otherwise_missing() {
    let mut cluster = loaded(&[2; 3], MIB);
    slow_disks(&mut cluster, [MemberId(1)]);
    cluster.run_for(seconds(15));
    cluster.kill(MemberId(2));
    assert!(cluster.run_until(Cluster::is_writable) <= millis(100));
    cluster.settle();
}

#[test]
fn a_slow_zone_stays_out_when_load_slows_the_other_disks_too() {
    let mut cluster = loaded(&[3; 5], 10 * GIB);
    let zone = cluster.in_zone('e');
    let is_out = |cluster: &Cluster| zone.iter().all(|member| !serves(cluster, *member));
    slow_disks(&mut cluster, zone.clone());
    cluster.run_until(is_out);
    for member in cluster.ids() {
        *timing(&mut cluster).disks.entry(member).or_default() += millis(30);
    }
    watch(&mut cluster, seconds(30), is_out);
    timing(&mut cluster).disks.extend(zone.iter().map(|member| (*member, millis(30))));
    assert!(cluster.run_until(|cluster| zone.iter().all(|member| serves(cluster, *member))) <= seconds(5));
}

#[test]
fn disks_that_take_three_times_as_long_as_busy_others_are_sidelined_only_as_a_zone() {
    for is_a_zone in [true, false] {
        let mut cluster = loaded(&[3; 5], 10 * GIB);
        let scattered = ['c', 'd', 'e'].map(|zone| cluster.in_zone(zone).into_iter().next().unwrap());
        let slow = if is_a_zone { cluster.in_zone('e') } else { scattered.into() };
        for member in cluster.ids() {
            timing(&mut cluster).disks.insert(member, millis(if slow.contains(&member) { 210 } else { 70 }));
        }
        watch(&mut cluster, seconds(4), |_| true);
        watch(&mut cluster, seconds(20), |cluster| slow.iter().all(|it| serves(cluster, *it) != is_a_zone));
    }
}

#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn a_zone_that_turns_slow_while_every_pod_restarts_is_sidelined() {
    let mut cluster = loaded(&[6, 6, 6, 6, 3], MIB);
    cluster.run_for(seconds(10));
    let zone = cluster.in_zone('e');
    cluster.ids().into_iter().for_each(|member| cluster.kill(member));
    timing(&mut cluster).links.extend(zone.iter().map(|member| (*member, millis(150))));
    cluster.change_leader();
    cluster.ids().into_iter().for_each(|member| cluster.start(member));
    cluster.run_until(Cluster::is_writable);
    cluster.run_for(seconds(60));
    assert_eq!(Vec::from_iter(named_as(&mut cluster, Hindrance::Sidelined)), zone);
}
