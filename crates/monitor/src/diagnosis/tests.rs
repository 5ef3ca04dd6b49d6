use std::time::Duration;

use ebb_api::{
    Cause, Drain, Flag, GatewayLoad, MemberLoad, MemberStatus, Operation, ProcessLoad, Serving, Status,
    TagLoad,
};
use ebb_protocol::capacity::{DiskSpace, Usage};
use ebb_protocol::waits::{SlowPart, Slowness};

use super::*;

const ZONES: [&str; 5] = ["a", "b", "c", "d", "e"];

/// Fifteen members, three in each zone, under an everyday load.
fn healthy() -> Symptoms {
    let process = ProcessLoad {
        running: 0.2,
        waiting: 0.02,
        mean_wait_micros: 30,
        processors_allowed: 4,
        ..Default::default()
    };
    let member = |index: usize| MemberLoad {
        name: format!("db-{index}"),
        host: format!("{}-{}", ZONES[index % 5], index / 5 + 1),
        zone: ZONES[index % 5].into(),
        requests_per_second: if index == 0 { 1800.0 } else { 900.0 },
        p99_micros: Some(6_000),
        sync_micros: Some(2_000),
        sync_p99_micros: Some(9_000),
        cache_misses_per_second: 500.0,
        round_trip_micros: (0..15)
            .filter(|it| it % 5 != index % 5)
            .map(|it| (format!("db-{it}"), 900))
            .collect(),
        process: Some(process),
        hears_gateway: true,
        ..Default::default()
    };
    let members = Vec::from_iter((0..15).map(member));
    let row = |it: &MemberLoad| MemberStatus {
        name: it.name.clone(),
        host: it.host.clone(),
        zone: it.zone.clone(),
        up: true,
        bytes: 1 << 30,
        free_bytes: 1 << 30,
        replicas: 25,
        ..Default::default()
    };
    let serving = Serving { p99_micros: Some(8_000), ..Default::default() };
    let status = Status {
        name: "db".into(),
        database_up: true,
        members: members.iter().map(row).collect(),
        serving,
        ..Default::default()
    };
    Symptoms { status, members, tags: vec![tag(0.08)], ..Default::default() }
}

fn tag(share: f64) -> TagLoad {
    TagLoad {
        name: Some("{cart}".into()),
        member: Some("db-0".into()),
        requests_per_second: 14_400.0 * share,
        share,
    }
}

fn slow(change: impl FnOnce(&mut Symptoms)) -> Symptoms {
    let mut symptoms = healthy();
    symptoms.status.serving =
        Serving { flags: vec![Flag::Slow], p99_micros: Some(300_000), ..Default::default() };
    symptoms.members.iter_mut().for_each(|member| member.cache_hits_per_second = 5000.0);
    change(&mut symptoms);
    symptoms
}

fn delay_links(symptoms: &mut Symptoms, micros: u64, is_slow: impl Fn([usize; 2]) -> bool) {
    for (index, member) in symptoms.members.iter_mut().enumerate() {
        let slow = member
            .round_trip_micros
            .iter_mut()
            .filter(|(peer, _)| is_slow([index, peer[3..].parse().unwrap()]));
        slow.for_each(|(_, time)| *time = micros);
    }
}

#[track_caller]
fn assert_only(symptoms: &Symptoms, cause: Cause, summary: &str) {
    let findings = diagnose(symptoms);
    assert_eq!(Vec::from_iter(findings.iter().map(|it| (it.cause, it.summary.as_str()))), [(cause, summary)]);
    assert!(!findings[0].evidence.is_empty() && !findings[0].remedies.is_empty(), "{findings:?}");
    let heading = |line: &str| line.trim_start_matches(['#', ' ']).to_lowercase().replace(' ', "-");
    let part = findings[0].runbook.strip_prefix("docs/runbook.md#").unwrap();
    let runbook = include_str!("../../../../docs/runbook.md");
    assert!(
        runbook.lines().any(|line| line.starts_with('#') && heading(line) == part),
        "the runbook lacks {part}"
    );
}

fn causes(symptoms: &Symptoms) -> Vec<Cause> {
    diagnose(symptoms).iter().map(|finding| finding.cause).collect()
}

#[test]
fn no_cause_is_invented_for_a_healthy_cluster_or_an_idle_one_or_slowness_that_nothing_explains() {
    let mut idle = healthy();
    idle.members
        .iter_mut()
        .for_each(|it| (it.requests_per_second, it.sync_micros, it.process) = (0.0, None, None));
    idle.tags = vec![TagLoad { requests_per_second: 3.0, ..tag(1.0) }];
    let mut distant = healthy();
    delay_links(&mut distant, 30_000, |_| true);
    let mut shrinking = healthy();
    shrinking.status.drain = Drain { bytes_left: 1 << 30, bytes_per_second: 1 << 30, ..Default::default() };
    let mut crowded = healthy();
    crowded.members.iter_mut().for_each(|it| {
        it.process = it.process.map(|it| ProcessLoad { waiting: 0.45, mean_wait_micros: 500, ..it })
    });
    for symptoms in [healthy(), idle, crowded, distant, shrinking, slow(|_| {})] {
        assert_eq!(diagnose(&symptoms), []);
    }
}

#[test]
fn slow_disks_are_named_whether_they_are_one_or_a_zones_or_all() {
    let slow_on = |is_slow: fn(usize) -> bool| {
        slow(|it| {
            (0..15)
                .filter(|index| is_slow(*index))
                .for_each(|index| it.members[index].sync_micros = Some(700_000))
        })
    };
    assert_only(&slow_on(|index| index == 6), Cause::Disk, "disks are slow, on db-6 on b-2");
    assert_only(&slow_on(|index| index % 5 == 1), Cause::Disk, "disks are slow, on every member of zone b");
    assert_only(&slow_on(|_| true), Cause::Disk, "disks are slow, on all 15 members");
}

#[test]
fn a_disk_is_still_named_once_its_member_has_been_emptied_and_clients_are_well() {
    let (mut symptoms, millis) = (healthy(), Duration::from_millis);
    symptoms.members[6].sync_micros = None;
    symptoms.members[6].sidelined =
        Some(Slowness { part: SlowPart::Disk, takes: millis(60), others_take: millis(2) });
    assert_only(&symptoms, Cause::Disk, "disks are slow, or were when last tried, on db-6 on b-2");
    symptoms.tags = vec![tag(0.6)];
    assert_eq!(causes(&symptoms), [Cause::HotTag, Cause::Disk], "it holds no request up");
}

#[test]
fn stalls_compactions_and_reads_are_told_from_slow_syncs() {
    let stalling = slow(|it| it.members[6].sync_p99_micros = Some(280_000));
    assert_only(&stalling, Cause::Disk, "disks stall now and then, on db-6 on b-2");
    let behind =
        slow(|it| (it.members[6].sync_micros, it.members[6].throttle_micros) = (Some(92_000), 90_000));
    assert_only(&behind, Cause::Disk, "disks can't keep up with compactions, on db-6 on b-2");
    let cold = slow(|it| it.members[6].cache_hits_per_second = 10.0);
    assert_only(&cold, Cause::Disk, "most lookups wait for a disk, on db-6 on b-2");
}

#[test]
fn slow_links_are_blamed_on_the_fewest_zones_or_members() {
    let with = |is_slow: fn([usize; 2]) -> bool| slow(|it| delay_links(it, 30_000, is_slow));
    assert_only(
        &with(|ends| ends.iter().any(|it| it % 5 == 2)),
        Cause::Zone,
        "the network of zone c is slow",
    );
    assert_only(
        &with(|ends| ends.iter().any(|it| it % 5 < 3)),
        Cause::Zone,
        "the network of zones a, b, c is slow",
    );
    assert_only(&with(|_| true), Cause::Zone, "the network is slow between all zones, or all but one");
    assert_only(&with(|ends| ends.contains(&6)), Cause::Link, "the links of db-6 on b-2 are slow");
    let one = with(|ends| ends.contains(&6) && ends.contains(&2));
    assert_only(&one, Cause::Link, "single links are slow: db-2 on c-1 to db-6 on b-2");
}

#[test]
fn waits_for_a_processor_are_not_taken_for_slow_disks_or_links() {
    let symptoms = slow(|it| {
        delay_links(it, 40_000, |ends| ends.contains(&6));
        for member in &mut it.members {
            member.process = member.process.map(|it| ProcessLoad {
                running: 0.05,
                waiting: 0.6,
                mean_wait_micros: 9_000,
                ..it
            });
            (member.sync_micros, member.sync_p99_micros) = (Some(35_000), Some(200_000));
        }
    });
    assert_only(&symptoms, Cause::Processors, "processors are short, on all 15 members");
}

#[test]
fn a_saturated_member_is_put_down_to_its_hot_tag_if_it_has_one() {
    let mut symptoms =
        slow(|it| it.members[0].process = Some(ProcessLoad { running: 0.95, ..Default::default() }));
    assert_only(&symptoms, Cause::HotTag, "the hash tag {cart} is hot, on db-0 on a-1");
    symptoms.tags[0].name = None;
    assert_only(&symptoms, Cause::HotTag, "one hash tag is hot, on db-0 on a-1");
    symptoms.tags = vec![tag(0.02)];
    assert_only(
        &symptoms,
        Cause::Processors,
        "the load needs more processor time than members have, on db-0 on a-1",
    );
}

#[test]
fn a_dominant_tag_is_named_but_comes_after_what_holds_requests_up() {
    let mut symptoms = slow(|it| it.tags = vec![tag(0.6)]);
    assert_eq!(causes(&symptoms), [Cause::HotTag]);
    symptoms.members[3].sync_micros = Some(90_000);
    assert_eq!(causes(&symptoms), [Cause::Disk, Cause::HotTag]);
}

#[test]
fn a_gateway_is_frozen_only_if_its_members_dont_hear_it_either() {
    let mut symptoms = healthy();
    symptoms.status.serving.silent_gateways = vec!["b-2".into()];
    assert_only(&symptoms, Cause::Gateway, "gateways can't report to the orchestrator, on b-2");
    symptoms.members[6].hears_gateway = false;
    assert_only(&symptoms, Cause::Gateway, "the gateway of b-2 is frozen or stopped");

    let process = Some(ProcessLoad { running: 0.9, ..Default::default() });
    let busy = slow(|it| {
        it.gateways =
            vec![GatewayLoad { host: "a-1".into(), p99_micros: Some(1), process, ..Default::default() }]
    });
    assert_only(&busy, Cause::Gateway, "gateways have more requests than they can pass on: a-1");
}

#[test]
fn a_full_disk_is_told_from_a_full_volume_and_comes_first_once_writes_are_refused() {
    let mut symptoms = healthy();
    symptoms.status.members[6].free_bytes = 1 << 20;
    assert_only(&symptoms, Cause::FullDisk, "volumes are nearly full: db-6");
    let usage = Usage { data: 1 << 30, ..Default::default() };
    symptoms.disks.insert("b-2".into(), DiskSpace { id: 1, size: 9 << 30, free: 1 << 20, usage });
    symptoms.status.serving.errors_per_second.insert("OOM".into(), 40.0);
    assert_only(&symptoms, Cause::FullDisk, "the disk of b-2 is full");
    symptoms.members[3].sync_micros = Some(90_000);
    assert_eq!(causes(&symptoms), [Cause::FullDisk, Cause::Disk]);
}

#[test]
fn a_heavy_drain_comes_before_the_disks_that_it_slows_unless_they_were_slow_before() {
    let mut symptoms = slow(|it| {
        it.status.drain = Drain { bytes_left: 1 << 30, bytes_per_second: 200 << 20, ..Default::default() };
        it.status.operation = Some(Operation { what: "scale to 9 members".into(), ..Default::default() });
        it.status.serving.p99_before_change_micros = Some(8_000);
    });
    assert_only(&symptoms, Cause::Drain, "a drain competes with clients (scale to 9 members)");
    symptoms.members[3].sync_micros = Some(90_000);
    assert_eq!(causes(&symptoms), [Cause::Drain, Cause::Disk]);
    symptoms.status.drain.bytes_per_second = 1 << 20;
    assert_eq!(causes(&symptoms), [Cause::Disk, Cause::Drain]);
    symptoms.status.serving.p99_before_change_micros = Some(280_000);
    assert_eq!(causes(&symptoms), [Cause::Disk]);
}

#[test]
fn members_that_are_down_are_named_by_their_zone() {
    let mut symptoms = healthy();
    symptoms.members.retain(|member| member.zone != "c");
    symptoms.status.members.iter_mut().for_each(|member| member.up = member.zone != "c");
    assert_only(&symptoms, Cause::Outage, "no member is up in zone c");
    symptoms.status.database_up = false;
    assert_only(&symptoms, Cause::Outage, "the coordinators don't answer");
}

#[test]
fn slow_disks_come_before_the_silence_of_coordinators_that_they_cause() {
    let symptoms = slow(|it| {
        it.status.database_up = false;
        it.members.iter_mut().for_each(|member| member.sync_micros = Some(1_500_000));
    });
    assert_eq!(causes(&symptoms), [Cause::Disk, Cause::Outage]);
}

#[test]
fn a_drain_is_not_blamed_for_the_restart_of_every_member() {
    let restart = |it: &mut Symptoms| {
        it.status.drain = Drain { bytes_left: 1 << 30, bytes_per_second: 200 << 20, ..Default::default() };
        it.status.operation = Some(Operation::default());
        it.restarted = it.members.iter().map(|member| member.name.clone()).collect();
    };
    assert_only(&slow(restart), Cause::Outage, "15 of 15 members have just restarted");
    let mut unharmed = healthy();
    restart(&mut unharmed);
    assert_eq!(diagnose(&unharmed), []);
}

#[test]
fn deleting_keys_is_advised_only_where_they_take_the_room() {
    for (data, is_advised) in [(8 << 30, true), (1 << 20, false)] {
        let (mut symptoms, usage) = (healthy(), Usage { data, ..Default::default() });
        symptoms.disks.insert("b-2".into(), DiskSpace { id: 1, size: 9 << 30, free: 1 << 20, usage });
        let remedies = diagnose(&symptoms).remove(0).remedies;
        assert_eq!(remedies.iter().any(|it| it.contains("delete keys")), is_advised, "{remedies:?}");
    }
}
