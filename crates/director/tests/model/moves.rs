//! Placement, drains and their pace.

use ebb_director::Settings;
use ebb_protocol::admin::{AdminReply, AdminRequest, Change, MemberSpec, Policy};

use crate::support::{Cluster, GIB, MIB, millis, seconds};
use crate::whole_sets::assert_they_may_go;

#[track_caller]
fn assert_even(cluster: &mut Cluster) {
    let (bytes, primaries) = cluster.skew();
    assert!(bytes <= 1.15 && primaries <= 1.3, "bytes {bytes}, primaries {primaries}");
}

#[test]
fn a_new_cluster_is_even_and_as_narrow_as_asked() {
    for (scatter_width, expected) in [(2, 2.0..3.0), (4, 3.0..5.0), (16, 10.0..18.0)] {
        let settings = Settings { scatter_width, ..Settings::default() };
        let mut cluster = Cluster::empty(0, settings).create(&[18; 5], 1024, MIB);
        assert_even(&mut cluster);
        assert!(expected.contains(&cluster.scatter()), "{}", cluster.scatter());
    }
}

#[test]
fn a_lull_puts_a_drains_epoch_changes_off_but_cannot_stop_it() {
    let mut cluster = Cluster::new(&[3; 5], 128, MIB);
    let leavers = cluster.pick(&[1; 5]);
    cluster.request(AdminRequest::Lull(true));
    let before = cluster.epoch_changes();
    cluster.exclude(&leavers);
    cluster.run_for(seconds(1));
    assert_eq!(cluster.epoch_changes(), before);
    for _ in 0..200 {
        cluster.request(AdminRequest::Lull(true));
        cluster.run_for(millis(100));
    }
    assert_eq!(cluster.bytes_on(&leavers), 0);
}

#[test]
fn a_shrink_moves_only_the_leavers_bytes_and_keeps_every_survivor_busy() {
    // Each starts with about 4 peers a member. The limits are within 3% of what placement achieves.
    for (zones, leaving, shards, most_peers) in [
        ([3; 5], [1, 1, 1, 1, 2], 128, 4.3),
        ([18; 5], [7, 7, 7, 7, 8], 1024, 9.5),
        ([30, 20, 20, 10, 10], [12, 8, 8, 4, 4], 1024, 9.6),
        ([18; 5], [0, 0, 0, 18, 18], 1024, 9.2),
    ] {
        let mut cluster = Cluster::new(&zones, shards, 32 * MIB);
        let leavers = cluster.pick(&leaving);
        let least = cluster.bytes_on(&leavers);
        let preview = cluster.request(AdminRequest::Preview { exclude: leavers.clone(), add: Vec::new() });
        assert!(matches!(preview, AdminReply::Preview(preview) if preview.bytes_to_move == least));

        cluster.exclude(&leavers);
        cluster.run_for(millis(100));
        let is_led_by_leaver = |epoch: &&ebb_protocol::map::Epoch| leavers.contains(&epoch.primary);
        assert!(
            cluster
                .epochs()
                .filter(is_led_by_leaver)
                .flat_map(|it| &it.replicas)
                .all(|it| leavers.contains(&it.member))
        );
        let took = cluster.settle().as_secs_f64();
        assert_eq!((cluster.totals.copied_bytes, cluster.bytes_on(&leavers)), (least, 0));
        let ideal = least as f64 / (cluster.bandwidth * (cluster.ids().len() - leavers.len()) as u64) as f64;
        assert!(took < 1.35 * ideal, "{zones:?} took {took} s, against {ideal} s");
        assert_even(&mut cluster);
        assert!(cluster.scatter() < most_peers, "{zones:?} ends with {} peers a member", cluster.scatter());
    }
}

#[test]
fn leavers_keep_their_primaries_for_a_moment_if_the_leader_is_about_to_change() {
    let mut cluster = Cluster::new(&[3; 5], 128, GIB);
    let mut leavers = cluster.pick(&[0, 1, 1]);
    leavers.insert(cluster.observe().quorum.leader);
    let led = |cluster: &Cluster| cluster.epochs().filter(|it| leavers.contains(&it.primary)).count();
    let before = led(&cluster);
    cluster.exclude(&leavers);
    cluster.run_for(millis(300));
    assert_eq!(led(&cluster), before);
    cluster.run_for(seconds(1));
    assert!(led(&cluster) < before / 2, "a leader that stays after all holds nothing for long");
}

#[test]
fn killing_everything_midway_wastes_few_bytes() {
    let mut cluster = Cluster::new(&[3; 5], 128, MIB);
    let leavers = cluster.pick(&[1, 1, 1, 1, 2]);
    let least = cluster.bytes_on(&leavers);
    cluster.set_policy(Policy { drain_rate: Some(4 * MIB), ..Policy::default() });
    cluster.exclude(&leavers);
    cluster.run_until(|cluster| cluster.totals.copied_bytes > least / 2);
    cluster.restart_all(millis(500));
    assert!(cluster.settle() > seconds(1), "a new leader keeps to the cap");
    assert!(cluster.totals.copied_bytes <= least * 115 / 100);
    cluster.run_for(seconds(1));
    assert!((least * 9 / 10..=cluster.totals.copied_bytes).contains(&cluster.observe().copied_bytes));
    assert_even(&mut cluster);
}

#[test]
fn growth_fills_the_newcomers_and_moves_nothing_else() {
    for growth in [&[1][..], &[2, 2, 2, 2], &[0, 0, 0, 0, 3]] {
        let mut cluster = Cluster::new(&[3; 4], 256, 4 * MIB);
        let newcomers = cluster.grow(growth).into_iter().collect();
        cluster.settle();
        let share = 3 * cluster.sizes.iter().sum::<u64>() / cluster.ids().len() as u64;
        assert!(cluster.bytes_on(&newcomers) >= share * growth.iter().sum::<usize>() as u64 * 9 / 10);
        assert!(cluster.totals.copied_bytes <= cluster.bytes_on(&newcomers) * 105 / 100);
        assert_even(&mut cluster);
    }
}

#[test]
fn newcomers_on_one_machine_get_equal_shares_though_their_sources_differ() {
    let mut cluster = Cluster::new(&[1; 5], 256, 64 * MIB);
    for (member, rate) in cluster.ids().into_iter().zip([10, 10, 20, 100, 200]) {
        cluster.member(member).slow_to_send = Some(rate * MIB);
    }
    let newcomers = cluster.grow(&[5; 5]);
    // A fifth of the shards are only on the three slow members, which need 200 s for those.
    cluster.run_for(seconds(50));
    cluster.settle();
    let share = 3 * cluster.sizes.iter().sum::<u64>() / 30;
    let least = newcomers.iter().map(|member| cluster.bytes_on(&[*member].into())).min().unwrap();
    assert!(least > share * 9 / 10, "{least} of {share}");
}

#[test]
fn planning_again_moves_nothing() {
    let mut cluster = Cluster::new(&[9, 6, 6, 3, 3], 256, MIB);
    cluster.exclude(&cluster.pick(&[4, 2, 2, 1, 1]));
    cluster.settle();
    cluster.run_for(millis(100));
    let before = cluster.epoch_changes();
    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    cluster.change_leader();
    cluster.set_policy(Policy::default());
    cluster.run_for(seconds(5));
    assert_eq!(cluster.epoch_changes(), before);
}

#[test]
fn a_pause_holds_the_drain_but_not_repairs() {
    let mut cluster = Cluster::new(&[3; 5], 128, 8 * MIB);
    let leavers = cluster.pick(&[1, 1]);
    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    cluster.exclude(&leavers);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.totals.copied_bytes, 0);
    assert_eq!(cluster.observe().bytes_left, cluster.bytes_on(&leavers));
    cluster.assert_blocked_by("paused");

    let victim = cluster.in_zone('e')[0];
    let lost = cluster.bytes_on(&[victim].into());
    cluster.kill(victim);
    cluster.settle();
    assert_eq!(cluster.totals.copied_bytes, lost);
}

#[test]
fn copies_that_a_pause_holds_leave_their_streams_to_repairs() {
    let mut cluster = Cluster::new(&[6; 5], 256, 1024 * MIB);
    let leavers = cluster.pick(&[3, 3, 3, 3]);
    let capped = Policy { drain_rate: Some(100 * MIB), ..Policy::default() };
    cluster.set_policy(capped.clone());
    cluster.exclude(&leavers);
    cluster.run_for(seconds(1));
    cluster.set_policy(Policy { paused: true, ..capped });
    cluster.run_for(seconds(2));

    cluster.kill(cluster.in_zone('e')[0]);
    cluster.run_for(seconds(5));
    assert!(!cluster.is_whole());
    cluster.run_until(|cluster| cluster.is_whole());
    assert!(cluster.bytes_on(&leavers) > 0);
}

#[test]
fn a_replacement_waits_for_its_newcomer_so_that_nothing_moves_twice() {
    let mut cluster = Cluster::new(&[3; 5], 128, 8 * MIB);
    let (leavers, newcomer) = (cluster.pick(&[1]), cluster.admit(&[1])[0]);
    let least = cluster.bytes_on(&leavers);
    cluster.set_policy(Policy { awaited: [newcomer].into(), ..Policy::default() });
    cluster.exclude(&leavers);
    cluster.run_for(seconds(2));
    cluster.assert_blocked_by("to start");
    cluster.start(newcomer);
    cluster.run_for(millis(50));
    cluster.settle();
    assert_eq!((cluster.totals.copied_bytes, cluster.bytes_on(&leavers)), (least, 0));
    assert_even(&mut cluster);
}

#[test]
fn an_early_cancel_forgets_the_moves_that_have_not_begun() {
    let mut cluster = Cluster::new(&[3; 5], 256, 64 * MIB);
    let leavers = cluster.pick(&[1; 5]);
    let least = cluster.bytes_on(&leavers);
    cluster.exclude(&leavers);
    cluster.run_for(millis(200));
    cluster.exclude(&[].into());
    cluster.settle();
    assert!(cluster.totals.copied_bytes < least / 8);
}

#[test]
fn a_drain_that_does_not_fit_waits_and_says_so() {
    let mut cluster = Cluster::new(&[2; 3], 64, 32 * MIB);
    let (leavers, survivor) = (cluster.pick(&[1]), cluster.in_zone('a')[0]);
    let spec = cluster.members[&survivor].spec.clone();
    cluster.change(Change::Admit(vec![MemberSpec { capacity_bytes: 1536 * MIB, ..spec.clone() }]));
    cluster.exclude(&leavers);
    cluster.run_for(seconds(10));
    cluster.assert_blocked_by("the drain waits for space");
    assert!(cluster.bytes_on(&[survivor].into()) <= 1536 * MIB && cluster.is_whole());

    let copied = cluster.totals.copied_bytes;
    cluster.member(survivor).disk_free_bytes = 100 * MIB;
    cluster.run_for(seconds(1));
    cluster.change(Change::Admit(vec![spec]));
    cluster.run_for(seconds(10));
    cluster.assert_blocked_by("space");
    assert_eq!(cluster.totals.copied_bytes, copied, "the real disk is as full as before");

    cluster.member(survivor).disk_free_bytes = 100 * GIB;
    cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0);
}

#[test]
fn a_repair_overtakes_a_drain() {
    let mut cluster = Cluster::new(&[3; 5], 256, 32 * MIB);
    let leavers = cluster.pick(&[1; 5]);
    let least = cluster.bytes_on(&leavers);
    cluster.kill(*leavers.first().unwrap());
    cluster.exclude(&leavers);
    cluster
        .run_until(|cluster| cluster.epochs().all(|epoch| epoch.full_copies() == 3) && cluster.is_writable());
    assert!(cluster.totals.copied_bytes < least / 2, "{:?} of {least}", cluster.totals);
}

#[test]
fn one_slow_disk_does_not_hold_the_drain_up() {
    let mut cluster = Cluster::new(&[6; 5], 512, 128 * MIB);
    let (leavers, slow) = (cluster.pick(&[2; 5]), cluster.in_zone('a')[0]);
    let least = cluster.bytes_on(&leavers);
    cluster.member(slow).slow_disk = Some(15 * MIB);
    cluster.exclude(&leavers);
    let took = cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0).as_secs_f64();
    assert!(took < 1.3 * least as f64 / (20 * cluster.bandwidth) as f64, "{took} s");
    // It loses the little that it had of the copies that are taken from it.
    assert!(cluster.totals.copied_bytes <= least + 2 * 128 * MIB);
}

#[test]
fn a_leaver_that_sends_slowly_is_left_few_of_its_copies() {
    let mut cluster = Cluster::new(&[3; 5], 256, 64 * MIB);
    let leavers = cluster.pick(&[1, 1, 1, 1, 2]);
    let least = cluster.bytes_on(&leavers);
    cluster.member(*leavers.first().unwrap()).slow_to_send = Some(cluster.bandwidth / 8);
    cluster.exclude(&leavers);
    let took = cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0).as_secs_f64();
    let ideal = least as f64 / (9 * cluster.bandwidth) as f64;
    assert!(took < 2.2 * ideal, "{took} s, against {ideal} s");
}

#[test]
fn quick_survivors_take_over_from_those_at_half_their_speed() {
    let mut cluster = Cluster::new(&[9; 5], 512, 128 * MIB);
    let leavers = cluster.pick(&[3, 3, 4, 4, 4]);
    let (least, slow_rate) = (cluster.bytes_on(&leavers), cluster.bandwidth / 2);
    for zone in ['a', 'b', 'c'] {
        let slow = cluster.in_zone(zone)[0];
        cluster.member(slow).slow_disk = Some(slow_rate);
    }
    cluster.exclude(&leavers);
    let took = cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0).as_secs_f64();
    let with_equal_shares = least as f64 / (27 * slow_rate) as f64;
    assert!(took < 0.75 * with_equal_shares, "{took} s against {with_equal_shares} s");
    assert_even(&mut cluster);

    cluster.set_policy(Policy { paused: true, ..Policy::default() });
    cluster.set_policy(Policy::default());
    cluster.settle();
    assert_eq!(cluster.totals.copied_bytes, least, "a new plan moved data back");
}

#[test]
fn survivors_that_are_far_behind_pass_their_copies_on_at_the_price_of_balance() {
    let mut cluster = Cluster::new(&[6; 5], 512, 128 * MIB);
    let leavers = cluster.pick(&[3, 3, 2, 2, 2]);
    let least = cluster.bytes_on(&leavers);
    for zone in ['a', 'b', 'c', 'd'] {
        let slow = cluster.in_zone(zone)[0];
        cluster.member(slow).slow_disk = Some(cluster.bandwidth / 5);
    }
    cluster.exclude(&leavers);
    let took = cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0).as_secs_f64();
    let ideal = least as f64 / (14.8 * cluster.bandwidth as f64);
    assert!(took < 1.3 * ideal, "{took} s against {ideal} s");
    let copied = cluster.totals.copied_bytes;
    cluster.run_for(seconds(100));
    assert!(cluster.totals.copied_bytes == copied && cluster.skew().0 < 1.3);
}

#[test]
fn a_survivor_that_slows_midway_passes_on_the_copies_that_it_has_begun() {
    let mut cluster = Cluster::new(&[6; 5], 512, 128 * MIB);
    // These leave no replica set to spare.
    let (leavers, slow) = (cluster.pick(&[1, 1, 1, 1, 1]), cluster.in_zone('a')[0]);
    let least = cluster.bytes_on(&leavers);
    cluster.exclude(&leavers);
    cluster.run_until(|cluster| cluster.totals.copied_bytes > least / 10 * 7);
    cluster.member(slow).slow_disk = Some(cluster.bandwidth / 50);
    let took = cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0);
    assert!(took < seconds(12), "{took:?}");
    assert!(cluster.totals.copied_bytes < least * 102 / 100, "{:?} for {least}", cluster.totals);
}

#[test]
fn a_slow_survivor_is_filled_only_after_the_leavers_have_gone() {
    // Each survivor begins with a third of its share, and has one other in its zone.
    let mut cluster = Cluster::new(&[6; 5], 256, 256 * MIB);
    let (leavers, slow) = (cluster.pick(&[4; 5]), cluster.in_zone('a')[0]);
    let (least, share) = (cluster.bytes_on(&leavers), 3 * cluster.sizes.iter().sum::<u64>() / 10);
    cluster.member(slow).slow_disk = Some(cluster.bandwidth / 20);
    cluster.exclude(&leavers);
    let took = cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0).as_secs_f64();
    let ideal = least as f64 / (9 * cluster.bandwidth) as f64;
    assert!(took < 1.3 * ideal, "{took} s against {ideal} s");

    let copied = cluster.totals.copied_bytes;
    cluster.member(slow).slow_disk = None;
    cluster.run_for(seconds(100));
    assert_eq!(cluster.totals.copied_bytes, copied, "the proof would wait for these");
    assert_they_may_go(&mut cluster, &leavers);
    cluster.run_for(seconds(40));
    cluster.settle();
    assert!(cluster.bytes_on(&[slow].into()) > share * 8 / 10);
    assert!(cluster.totals.copied_bytes - copied < share, "{:?} after {copied}", cluster.totals);
}

#[test]
fn a_slow_receiver_passes_on_the_repairs_that_it_has_not_begun() {
    let mut cluster = Cluster::new(&[6; 5], 1024, 64 * MIB);
    let (lost, slow) = (cluster.pick(&[0, 0, 0, 0, 6]), cluster.in_zone('a')[0]);
    let (least, slow_rate) = (cluster.bytes_on(&lost), cluster.bandwidth / 10);
    cluster.member(slow).slow_disk = Some(slow_rate);
    lost.into_iter().for_each(|member| cluster.kill(member));
    cluster.run_until(|cluster| cluster.totals.copied_bytes > least / 100);
    let took = cluster.run_until(|cluster| cluster.is_whole()).as_secs_f64();
    let with_equal_shares = least as f64 / (24 * slow_rate) as f64;
    assert!(took < 0.5 * with_equal_shares, "{took} s against {with_equal_shares} s");
}

#[test]
fn a_copy_that_is_slow_wherever_it_goes_still_ends() {
    let mut cluster = Cluster::new(&[3; 5], 64, 256 * MIB);
    let leavers = cluster.pick(&[1; 5]);
    let least = cluster.bytes_on(&leavers);
    cluster.exclude(&leavers);
    cluster.run_until(|cluster| cluster.totals.copied_bytes > least / 10 * 9);
    cluster.ids().into_iter().for_each(|member| cluster.member(member).slow_to_send = Some(10 * MIB));
    cluster.run_until(|cluster| cluster.bytes_on(&leavers) == 0);
    assert!(cluster.totals.copied_bytes < least * 115 / 100, "{:?} for {least}", cluster.totals);
}

#[test]
fn as_many_copies_run_as_each_machine_has_asked_for() {
    for (on_one_machine, pace_percent, expected) in
        [(true, 25, 10), (true, 100, 40), (false, 25, 40), (false, 75, 120)]
    {
        let mut cluster = Cluster::empty(1, Settings::default());
        (cluster.on_one_machine, cluster.pace_percent) = (on_one_machine, pace_percent);
        let mut cluster = cluster.create(&[6; 5], 512, 1024 * MIB);
        cluster.run_for(seconds(1));
        cluster.exclude(&cluster.pick(&[2; 5]));
        cluster.run_for(seconds(2));
        assert_eq!(cluster.map.records().map(|record| record.copies.len()).sum::<usize>(), expected);
    }
}
