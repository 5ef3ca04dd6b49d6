//! A machine falls behind with its clients' writes in mid-drain, though not so far that it is sidelined.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ebb_director::Settings;
use ebb_protocol::MemberId;
use ebb_protocol::admin::{Policy, Standing};

use crate::support::{Cluster, MIB, Timing, millis, seconds};

/// Shrinks 25 members to 15. Returns a receiver and a leaver too.
fn in_mid_drain(on_one_machine: bool) -> (Cluster, [MemberId; 2]) {
    let mut cluster = Cluster::empty(0, Settings::default());
    (cluster.on_one_machine, cluster.has_clients) = (on_one_machine, true);
    let mut cluster = cluster.create(&[5; 5], 200, 256 * MIB);
    cluster.timing = Some(Timing::default());
    cluster.run_for(seconds(1));
    let leavers = cluster.pick(&[2; 5]);
    cluster.exclude(&leavers);
    cluster.run_for(seconds(2));
    let orders = cluster.map.records().flat_map(|record| &record.copies);
    let order = orders.copied().find(|order| leavers.contains(&order.from)).unwrap();
    (cluster, [order.to, order.from])
}

fn slow_down(cluster: &mut Cluster, members: &[MemberId]) {
    cluster.timing.as_mut().unwrap().links = members.iter().map(|member| (*member, millis(15))).collect();
}

fn caps(cluster: &Cluster) -> BTreeMap<MemberId, u64> {
    cluster.members.iter().filter_map(|(id, it)| Some((*id, it.process.as_ref()?.told.pace?))).collect()
}

#[test]
fn only_the_copies_of_a_machine_that_falls_behind_are_slowed_until_it_keeps_up() {
    for end in 0..2 {
        let (mut cluster, ends) = in_mid_drain(false);
        slow_down(&mut cluster, &[ends[end]]);
        cluster.run_for(seconds(3));
        let capped = caps(&cluster);
        assert!(capped.len() == 1 && capped[&ends[end]] < cluster.bandwidth / 8, "{capped:?} of {ends:?}");
        slow_down(&mut cluster, &[]);
        cluster.run_for(seconds(9));
        assert!(caps(&cluster).is_empty() && cluster.streams().len() > 15);
    }
}

#[test]
fn a_machine_that_never_keeps_up_adds_little_to_a_drain() {
    let time = |end: Option<usize>| {
        let (mut cluster, ends) = in_mid_drain(false);
        slow_down(&mut cluster, end.map(|end| ends[end]).as_slice());
        cluster.settle()
    };
    let (sound, slow) = (time(None), [Some(0), Some(1)].map(time));
    assert!(slow.iter().all(|slow| *slow < 2 * sound), "{slow:?} against {sound:?}");
}

#[test]
fn a_shorter_wait_is_enough_if_the_machine_is_short_of_processors() {
    for is_starved in [false, true] {
        let (mut cluster, [receiver, _]) = in_mid_drain(false);
        let flooded = cluster.members.keys().map(|member| (*member, millis(0))).collect();
        cluster.timing = Some(Timing { disks: [(receiver, millis(1))].into(), flooded, ..Timing::default() });
        for _ in 0..40 {
            cluster.timing.as_mut().unwrap().starved.extend(is_starved.then_some((receiver, millis(500))));
            cluster.run_for(millis(125));
        }
        assert_eq!(caps(&cluster).contains_key(&receiver), is_starved);
    }
}

#[test]
fn a_shorter_wait_is_enough_for_as_long_as_others_lead_the_members_shards() {
    let (mut cluster, [receiver, _]) = in_mid_drain(false);
    let processors = cluster.members.keys().map(|member| (*member, [60, 0])).collect();
    cluster.timing = Some(Timing { processors, ..Timing::default() });
    for (waits_for_a_core, sync) in [(190, 0), (0, 0), (0, 1)] {
        assert_eq!(caps(&cluster), BTreeMap::new());
        let timing = cluster.timing.as_mut().unwrap();
        timing.processors.insert(receiver, [50, waits_for_a_core]);
        timing.disks.insert(receiver, millis(sync));
        cluster.run_for(seconds(if waits_for_a_core > 0 { 4 } else { 2 }));
    }
    assert!(cluster.epochs().all(|it| it.primary != receiver) && caps(&cluster).contains_key(&receiver));
}

/// Runs until the leavers are drained. Returns how long that took, and whether the member was emptied.
fn finish(cluster: &mut Cluster, member: MemberId) -> (Duration, bool) {
    let leavers = cluster.observe().members.into_iter().filter(|it| it.standing != Standing::Active);
    let (leavers, was_emptied) = (BTreeSet::from_iter(leavers.map(|it| it.spec.id)), Cell::new(false));
    let took = cluster.run_until(|cluster| {
        was_emptied
            .update(|was| was || cluster.process(member).told.sidelined.is_some_and(|it| it.is_emptied));
        cluster.bytes_on(&leavers) == 0 && cluster.is_whole()
    });
    (took, was_emptied.get())
}

#[test]
fn a_receiver_whose_disk_slows_to_a_third_is_not_emptied_for_the_copies_that_fill_it() {
    let (mut sound, [receiver, _]) = in_mid_drain(false);
    let (usual, _) = finish(&mut sound, receiver);
    // Nothing is throttled on one machine.
    for (on_one_machine, slows_after) in [(false, seconds(0)), (false, seconds(8)), (true, seconds(0))] {
        let (mut cluster, [receiver, _]) = in_mid_drain(on_one_machine);
        cluster.run_for(slows_after);
        cluster.member(receiver).slow_disk = Some(cluster.bandwidth / 3);
        cluster.timing.as_mut().unwrap().full_disk = millis(500);
        let (took, was_emptied) = finish(&mut cluster, receiver);
        assert!(!was_emptied && slows_after + took < usual.mul_f64(1.25), "{took:?} against {usual:?}");
        assert!(cluster.totals.copied_bytes < sound.totals.copied_bytes * 102 / 100);
    }
}

#[test]
fn a_sidelined_receiver_keeps_its_cap_and_is_emptied_if_that_does_not_help() {
    let (mut cluster, [receiver, _]) = in_mid_drain(false);
    cluster.timing.as_mut().unwrap().disks.insert(receiver, millis(500));
    cluster.run_for(seconds(5));
    assert!(cluster.process(receiver).told.sidelined.is_some() && caps(&cluster).contains_key(&receiver));
    assert!(finish(&mut cluster, receiver).1);
}

#[test]
fn a_hiccup_slows_nothing() {
    let (mut cluster, [receiver, _]) = in_mid_drain(false);
    slow_down(&mut cluster, &[receiver]);
    cluster.run_for(millis(500));
    slow_down(&mut cluster, &[]);
    cluster.run_for(seconds(1));
    assert_eq!(caps(&cluster), BTreeMap::new());
}

#[test]
fn nothing_is_capped_on_a_shared_machine_or_where_many_are_slow() {
    for on_one_machine in [true, false] {
        let (mut cluster, [receiver, _]) = in_mid_drain(on_one_machine);
        let slow =
            if on_one_machine { vec![receiver] } else { Vec::from_iter(cluster.pick(&[2, 2, 2, 0, 0])) };
        slow_down(&mut cluster, &slow);
        for _ in 0..12 {
            cluster.run_for(millis(250));
            assert_eq!(caps(&cluster), BTreeMap::new());
        }
    }
}

#[test]
fn a_fixed_rate_holds_for_a_slow_machine_too() {
    let (mut cluster, [receiver, _]) = in_mid_drain(false);
    slow_down(&mut cluster, &[receiver]);
    cluster.run_for(seconds(3));
    cluster.set_policy(Policy { drain_rate: Some(100 * MIB), ..Policy::default() });
    cluster.run_for(seconds(1));
    assert!(caps(&cluster).len() == 25 && caps(&cluster).values().all(|cap| *cap == 100 * MIB));
}

#[test]
fn a_repair_lifts_the_cap() {
    let (mut cluster, [receiver, _]) = in_mid_drain(false);
    slow_down(&mut cluster, &[receiver]);
    cluster.run_for(seconds(3));
    assert!(caps(&cluster).contains_key(&receiver));
    let mut orders = Vec::from_iter(cluster.map.records().flat_map(|record| record.copies.clone()));
    orders.retain(|order| order.to == receiver);
    cluster.kill(orders[0].from);
    let took = cluster.run_until(|cluster| !caps(cluster).contains_key(&receiver));
    assert!(took < seconds(3) && !cluster.is_whole(), "{took:?}");
}
