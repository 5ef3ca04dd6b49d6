use std::collections::BTreeSet;

use super::{
    ledger::{LEAVER, proof},
    *,
};

/// Every agent joins with what it would have on disk and running if `disks` were the truth.
fn rejoin(story: &mut Story, disks: &Objects) {
    ZONES.iter().for_each(|zone| rejoin_zone(story, zone, disks));
}

fn rejoin_zone(story: &mut Story, zone: &str, disks: &Objects) {
    story.send(Request::Join(join_with(zone, disks))).unwrap();
}

fn member_pods(objects: &Objects) -> Vec<(Uid, Option<u32>)> {
    objects.pods_of("db").map(|(_, pod)| (pod.metadata.uid, pod.status.pid)).collect()
}

#[test]
fn a_lost_store_is_rebuilt_from_volumes_and_their_pods_keep_running() {
    let before = Story::with_cluster().objects().clone();
    let mut story = Story::empty();
    rejoin(&mut story, &before);
    let (cluster, old) = (story.cluster(), &before.clusters["db"]);
    assert_eq!((cluster.id, cluster.revision()), (old.id, old.revision()));
    assert!(cluster.requests.adopted && cluster.state.initialised);
    assert_eq!(cluster.state.next_member, MemberId(10_010));
    assert_eq!(
        (&story.objects().secrets, member_pods(story.objects())),
        (&before.secrets, member_pods(&before))
    );
}

#[test]
fn a_copy_adopts_no_right_to_its_originals_backups() {
    for is_store_lost in [false, true] {
        let (mut story, place) = (Story::with_cluster(), "file:///backups");
        let old_copy = story.disk.clone();
        story.write([Write::BeginBackup { to: place.into(), lineages: [0].into() }]).unwrap();
        let disks = story.objects().clone();
        if is_store_lost {
            story = Story::empty();
        } else {
            story.disk = old_copy;
            story.restart();
            story.command(Command::DisownBackups { cluster: "db".into() }).unwrap();
        }
        for zone in ZONES {
            let join =
                Join { records_may_be_old: is_store_lost && zone == ZONES[0], ..join_with(zone, &disks) };
            story.send(Request::Join(join)).unwrap();
        }
        // One copied host doesn't make the cluster a copy.
        assert_eq!(
            story.cluster().requests.backup_places.lineages(place).unwrap().is_empty(),
            !is_store_lost
        );
    }
}

#[test]
fn a_store_that_lacks_a_cluster_does_not_call_its_restore_abandoned() {
    let (batch, mut story) = (Story::with_cluster().batch([Write::AbandonRestore]), Story::with_hosts());
    story.take_lease();
    let batch = Batch { lease: story.objects().lease.number, ..batch };
    assert_fails(story.send(Request::Operate(batch)), ErrorKind::Conflict, "known to be destroyed");
}

#[test]
fn the_lineage_outlives_a_lost_store() {
    let mut before = Story::with_cluster();
    before.command(Command::RaiseLineage { cluster: "db".into(), lineage: 7 }).unwrap();
    let mut story = Story::empty();
    rejoin(&mut story, before.objects());
    assert_eq!(story.objects().directory("db").lineage, 7);
}

#[test]
fn an_old_store_takes_the_newer_spec_and_members_from_the_disks() {
    let mut story = Story::with_cluster();
    let old_copy = story.disk.clone();
    story.apply("db", ClusterSpec::new(11)).unwrap();
    story.add_member(11);
    let disks = story.objects().clone();
    story.disk = old_copy;
    story.restart();
    rejoin(&mut story, &disks);
    assert_eq!((story.cluster().spec.members, story.objects().volumes.len()), (11, 11));
    assert!(story.cluster().requests.adopted);
}

#[test]
fn an_old_store_does_not_reuse_the_number_of_an_empty_volume_on_a_host_that_stays_away() {
    let mut story = Story::with_cluster();
    let old_copy = story.disk.clone();
    story.add_member(11);
    let disks = story.objects().clone();
    story.disk = old_copy;
    story.restart();
    ZONES[1..].iter().for_each(|zone| rejoin_zone(&mut story, zone, &disks));
    assert!(story.cluster().state.next_member > MemberId(11));
}

#[test]
fn a_store_from_before_the_first_volume_does_not_create_the_cluster_twice() {
    let mut story = Story::with_hosts();
    story.apply("db", ClusterSpec::new(5)).unwrap();
    let old_copy = story.disk.clone();
    (1..=5).for_each(|id| story.add_member(id));
    let disks = story.objects().clone();
    story.disk = old_copy;
    story.restart();
    let first_volume = Write::CreateVolume { member: MemberId(1), host: "a-1".into() };
    assert_fails(story.write([first_volume.clone()]), ErrorKind::Conflict, "yet to rejoin");
    rejoin(&mut story, &disks);
    assert_fails(story.write([first_volume]), ErrorKind::Conflict, "already");
    assert!(story.cluster().state.initialised);
}

#[test]
fn a_store_from_before_initialisation_learns_of_it_from_the_labels() {
    let mut story = Story::with_cluster();
    let old_copy = story.disk.clone();
    let state = OperatorState { initialised: true, ..story.cluster().state.clone() };
    story.write([Write::SetState(state.into())]).unwrap();
    let disks = story.objects().clone();
    story.disk = old_copy;
    story.restart();
    rejoin(&mut story, &disks);
    assert!(story.cluster().state.initialised);
}

#[test]
fn hosts_that_never_rejoin_hold_the_operator_only_until_they_count_as_silent() {
    let mut story = Story::with_cluster();
    story.restart();
    story.write([Write::DeletePod { member: MemberId(1) }]).unwrap();
    (0..6).for_each(|_| story.advance(Duration::from_secs(1)));
    story.write([Write::Finish]).unwrap();
}

#[test]
fn a_current_store_adopts_nothing() {
    let mut story = Story::with_cluster();
    let disks = story.objects().clone();
    story.restart();
    rejoin(&mut story, &disks);
    assert_eq!(story.objects().clusters, disks.clusters);
}

#[test]
fn a_destroyed_volume_that_comes_back_is_not_a_member_again() {
    let mut story = Story::with_verified_leaver();
    let disks = story.objects().clone();
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    let removed = story.objects().tombstones.keys().copied().collect();
    story.send(Request::Report(Report { host: "e-1".into(), removed, ..Default::default() })).unwrap();
    assert!(story.objects().tombstones.is_empty());
    rejoin(&mut story, &disks);
    assert_eq!((story.objects().volumes.len(), story.objects().tombstones.len()), (9, 1));
}

#[test]
fn nor_is_one_whose_records_have_been_archived() {
    let mut story = Story::with_verified_leaver();
    let disks = story.objects().clone();
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    let removed = story.objects().tombstones.keys().copied().collect();
    story.send(Request::Report(Report { host: "e-1".into(), removed, ..Default::default() })).unwrap();
    story.fill_ledger(300);
    story.restart();
    assert_eq!(story.objects().newest_record(story.cluster().id, LEAVER), None);
    rejoin(&mut story, &disks);
    assert_eq!((story.objects().volumes.len(), story.objects().tombstones.len()), (9, 1));
}

#[test]
fn a_new_cluster_leaves_the_volumes_of_an_unknown_namesake_alone() {
    let disks = Story::with_cluster().objects().clone();
    let mut story = Story::with_hosts();
    story.restart();
    story.rejoin();
    story.apply("db", ClusterSpec::new(5)).unwrap();
    rejoin(&mut story, &disks);
    assert!(story.objects().volumes.is_empty() && story.objects().tombstones.is_empty());
}

/// Returns the store and the disks from before `db` was destroyed, and the disks after it was created again.
fn destroy_and_create_again(story: &mut Story) -> (Story, Objects, Objects) {
    let (mut backup, first) = (Story::empty(), story.objects().clone());
    backup.disk = story.disk.clone();
    backup.restart();
    story.command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) }).unwrap();
    for gone in story.objects().tombstones.clone().into_values() {
        assert!(!gone.is_kept);
        let report = Report { host: gone.host, removed: vec![gone.metadata.uid], ..Default::default() };
        story.send(Request::Report(report)).unwrap();
    }
    story.apply("db", ClusterSpec::new(10)).unwrap();
    (11..=15).for_each(|member| story.add_member(member));
    (backup, first, story.objects().clone())
}

#[test]
fn the_folders_of_a_destroyed_cluster_that_turn_up_again_are_kept() {
    let mut current = Story::with_cluster();
    let (mut old, first, second) = destroy_and_create_again(&mut current);
    rejoin(&mut current, &first);
    rejoin(&mut old, &second);
    for story in [current, old] {
        assert_eq!(story.cluster().id, second.clusters["db"].id);
        let kept = story.objects().tombstones.values().filter(|gone| gone.is_kept);
        assert_eq!(kept.count(), first.volumes.len());
    }
}

#[test]
fn a_restored_cluster_keeps_its_name_against_its_successor_and_its_folders_after_a_lost_store() {
    let (mut story, first, second) = destroy_and_create_again(&mut Story::with_cluster());
    let cluster = &first.clusters["db"];
    // The first host had no volume when the backup was made, and has only seen the destruction.
    let records = vec![second.records[&RecordKey::Cluster(cluster.id)].clone()];
    story.send(Request::Join(Join { records, ..join_of("b") })).unwrap();
    story.send(Request::Join(Join { destroyed: [cluster.id].into(), ..join_with("a", &first) })).unwrap();
    rejoin(&mut story, &second);
    assert_eq!((story.cluster().id, story.objects().tombstones.len()), (cluster.id, 0));

    let mut rebuilt = Story::empty();
    rejoin(&mut rebuilt, &second);
    rejoin(&mut rebuilt, story.objects());
    assert!(rebuilt.objects().tombstones.is_empty());
    rebuilt.pass(10, &[]);
    rebuilt
        .command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) })
        .unwrap();
    rejoin(&mut rebuilt, story.objects());
    assert_eq!((rebuilt.cluster().id, rebuilt.objects().volumes.len()), (cluster.id, first.volumes.len()));
}

/// The zones that were not put back, and have only the successor's folders, rejoin first.
fn is_restored_without(left_out: usize) -> bool {
    let (mut story, first, second) = destroy_and_create_again(&mut Story::with_cluster());
    let id = first.clusters["db"].id;
    for (place, zone) in ZONES.into_iter().enumerate() {
        let disks = if place < left_out { &second } else { &first };
        story.send(Request::Join(Join { destroyed: [id].into(), ..join_with(zone, disks) })).unwrap();
    }
    story.cluster().id == id
}

#[test]
#[ignore = "an open bug: docs/known-issues.md"]
fn a_restored_cluster_runs_though_a_host_with_only_its_successor_rejoins_first() {
    assert!(is_restored_without(0));
    assert!(is_restored_without(1), "the successor has the name");
}

#[test]
fn a_folder_that_was_away_during_a_recovery_is_kept_whether_or_not_the_store_could_name_it() {
    let mut story = Story::with_cluster();
    let old_copy = story.disk.clone();
    story.add_member(11);
    let away = story.objects().clone();
    story.disk = old_copy;
    story.restart();
    ZONES[1..].iter().for_each(|zone| rejoin_zone(&mut story, zone, &away));
    story.pass(20, &["a-1"]);
    assert!(story.cluster().requests.adopted && story.cluster().state.next_member > MemberId(11));
    story
        .command(Command::KeepVolumes {
            cluster: "db".into(),
            members: [].into(),
            unknown: false,
            loses_tokens: false,
        })
        .unwrap();

    let present = story.objects().clone();
    rejoin_unevenly(&mut story, &away, &present);
    let kept = story.objects().volumes_of("db").filter(|(_, volume)| volume.is_kept);
    assert_eq!(BTreeSet::from_iter(kept.map(|(member, _)| member.0)), [1, 6, 11].into());
}

#[test]
fn a_folder_that_was_away_during_a_recovery_is_kept_though_it_is_the_first_to_join_a_lost_store() {
    let mut story = Story::with_cluster();
    let away = story.objects().clone();
    story
        .command(Command::KeepVolumes {
            cluster: "db".into(),
            members: [].into(),
            unknown: false,
            loses_tokens: false,
        })
        .unwrap();
    let present = story.objects().clone();

    let mut story = Story::empty();
    rejoin_unevenly(&mut story, &away, &present);
    let kept = story.objects().volumes_of("db").filter(|(_, volume)| volume.is_kept);
    assert_eq!(BTreeSet::from_iter(kept.map(|(member, _)| member.0)), [1, 6].into());
}

fn pause(paused: bool) -> Command {
    Command::Pause { cluster: "db".into(), paused }
}

/// Host `a-1` has the labels of `first`, and the others those of `rest`.
fn rejoin_unevenly(story: &mut Story, first: &Objects, rest: &Objects) {
    rejoin_zone(story, "a", first);
    ZONES[1..].iter().for_each(|zone| rejoin_zone(story, zone, rest));
}

#[test]
fn the_later_of_a_pause_and_a_resumption_wins_whichever_host_is_first() {
    for paused in [false, true] {
        let mut story = Story::with_cluster();
        story.command(pause(!paused)).unwrap();
        let stale = story.objects().clone();
        story.command(pause(paused)).unwrap();
        for (first, rest) in [(&stale, story.objects()), (story.objects(), &stale)] {
            let mut rebuilt = Story::empty();
            rejoin_unevenly(&mut rebuilt, first, rest);
            assert_eq!(rebuilt.cluster().requests.paused, paused);
        }
    }
}

#[test]
fn a_request_that_an_old_store_cannot_save_gives_way_to_one_that_was_saved() {
    let mut story = Story::with_cluster();
    let old_copy = story.disk.clone();
    story.apply("db", ClusterSpec::new(7)).unwrap();
    story.command(pause(true)).unwrap();
    let disks = story.objects().clone();
    story.disk = old_copy;
    story.restart();
    assert_fails(story.apply("db", ClusterSpec::new(12)), ErrorKind::NotJoined, "yet to rejoin");

    (0..6).for_each(|_| story.advance(Duration::from_secs(1)));
    story.apply("db", ClusterSpec::new(12)).unwrap();
    assert_eq!(story.command(pause(false)).unwrap().serial, None);
    let destroy = Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) };
    assert_fails(story.command(destroy), ErrorKind::Conflict, "bring back a-1");
    story.restart();
    rejoin(&mut story, &disks);
    let cluster = story.cluster();
    assert_eq!((cluster.spec.members, cluster.requests.paused), (7, true));
    assert!(cluster.metadata.generation > disks.clusters["db"].metadata.generation);
}

#[test]
fn the_labels_are_enough_if_every_keeper_has_lost_its_copy() {
    let mut before = Story::with_cluster();
    let stale = before.objects().clone();
    before.command(pause(true)).unwrap();
    let mut story = Story::empty();
    for zone in ZONES {
        let disks = if zone == "c" { before.objects() } else { &stale };
        story.send(Request::Join(Join { records: Vec::new(), ..join_with(zone, disks) })).unwrap();
    }
    story.pass(3, &[]);
    assert!(story.cluster().requests.paused && story.objects().volumes.len() == 10);
    assert!(
        story.command(pause(false)).unwrap().serial > Some(highest_serial(before.objects().records.values()))
    );
}

#[test]
fn a_keeper_that_has_lost_its_copy_does_not_count_as_read() {
    let mut story = Story::with_cluster();
    let disks = story.objects().clone();
    story.restart();
    story.join("a", Vec::new());
    ["b", "c"].iter().for_each(|zone| rejoin_zone(&mut story, zone, &disks));
    story.pass(7, &["d-1", "e-1"]);
    assert_eq!(story.command(pause(true)).unwrap().serial, None);
    rejoin_zone(&mut story, "d", &disks);
    assert!(story.command(pause(true)).unwrap().serial.is_some());
}

#[test]
fn a_lost_store_gets_back_the_volumes_that_never_got_their_folders() {
    let disks = Story::with_cluster().objects().clone();
    let mut story = Story::empty();
    story.send(Request::Join(Join { volumes: Vec::new(), ..join_with("a", &disks) })).unwrap();
    ZONES[1..].iter().for_each(|zone| rejoin_zone(&mut story, zone, &disks));
    let uids = |objects: &Objects| Vec::from_iter(objects.volumes.values().map(|it| it.metadata.uid));
    assert_eq!(uids(story.objects()), uids(&disks));
}

#[test]
fn no_volume_goes_while_hosts_in_three_zones_may_know_of_a_later_request() {
    let mut story = Story::with_verified_leaver();
    let disks = story.objects().clone();
    story.restart();
    ["b", "c"].iter().for_each(|zone| rejoin_zone(&mut story, zone, &disks));
    story.pass(7, &["a-1", "d-1", "e-1"]);
    story.take_lease();
    let ticket = story.ticket(LEAVER);
    assert_fails(story.destroy(ticket, proof(2)), ErrorKind::Conflict, "may know of a later request");
    rejoin_zone(&mut story, "d", &disks);
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
}

#[test]
fn a_failover_keeps_the_doubts_that_the_last_leader_had_and_adds_none() {
    for was_in_doubt in [true, false] {
        let mut story = Story::with_verified_leaver();
        let disks = story.objects().clone();
        for is_failover in [!was_in_doubt, true] {
            story.change_leader(is_failover);
            ["b", "c"].iter().for_each(|zone| rejoin_zone(&mut story, zone, &disks));
            story.pass(7, &["a-1", "d-1", "e-1"]);
        }
        story.take_lease();
        if was_in_doubt {
            let ticket = story.ticket(LEAVER);
            assert_fails(story.destroy(ticket, proof(2)), ErrorKind::Conflict, "may know of a later request");
            rejoin_zone(&mut story, "d", &disks);
        }
        let ticket = story.ticket(LEAVER);
        story.destroy(ticket, proof(2)).unwrap();
    }
}

#[test]
fn a_request_about_a_host_that_is_away_is_adopted_from_the_other_hosts() {
    for (undo, is_lost) in [(false, false), (false, true), (true, false), (true, true)] {
        let retire = |undo| Command::Retire { hosts: vec!["a-1".into()], undo };
        let mut story = Story::with_cluster();
        story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
        story.command(retire(!undo)).unwrap();
        let (old_copy, stale) = (story.disk.clone(), story.objects().clone());
        story.command(retire(undo)).unwrap();
        let disks = story.objects().clone();
        for order in [["a", "b"], ["b", "a"]] {
            story.disk = if is_lost { BTreeMap::new() } else { old_copy.clone() };
            story.restart();
            for zone in order {
                rejoin_zone(&mut story, zone, if zone == "a" { &stale } else { &disks });
            }
            assert_eq!(story.objects().hosts["a-1"].retiring, !undo);
        }
    }
}

#[test]
fn a_host_without_volumes_stays_retired_through_lost_stores_until_that_is_undone() {
    let retire = |undo| Command::Retire { hosts: vec!["a-2".into()], undo };
    let join_empty = |story: &mut Story| drop(story.send(Request::Join(Join::new("a-2", "a"))).unwrap());
    let lose_store = |story: &mut Story, stale: &Objects, is_first: bool| {
        let disks = story.objects().clone();
        story.disk.clear();
        story.restart();
        if is_first {
            join_empty(story);
        }
        rejoin_unevenly(story, stale, &disks);
        join_empty(story);
        story.pass(7, &[]);
        story.objects().hosts["a-2"].retiring
    };
    for is_first in [false, true] {
        let mut story = Story::with_cluster();
        join_empty(&mut story);
        let before = story.objects().clone();
        story.command(retire(false)).unwrap();
        story.command(Command::Retire { hosts: vec!["b-1".into()], undo: true }).unwrap();
        let retired = story.objects().clone();
        assert!(lose_store(&mut story, &before, is_first) && lose_store(&mut story, &before, is_first));
        story.command(retire(true)).unwrap();
        rejoin(&mut story, &retired);
        assert!(!story.objects().hosts["a-2"].retiring && !lose_store(&mut story, &retired, is_first));
    }
}

#[test]
fn a_store_from_before_a_lost_one_takes_the_later_request_about_an_empty_host() {
    let retire = |story: &mut Story, retiring: bool| {
        story.command(Command::Retire { hosts: vec!["a-2".into()], undo: !retiring }).unwrap();
    };
    let join_empty = |story: &mut Story| drop(story.send(Request::Join(Join::new("a-2", "a"))).unwrap());
    let is_retiring = |story: &Story| story.objects().hosts["a-2"].retiring;
    for (later, is_away) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut story = Story::with_cluster();
        join_empty(&mut story);
        [true, !later].into_iter().for_each(|retiring| retire(&mut story, retiring));
        let (backup, disks) = (std::mem::take(&mut story.disk), story.objects().clone());
        story.restart();
        rejoin(&mut story, &disks);
        if is_away {
            story.pass(7, &["a-2"]);
            story.apply("db", story.cluster().spec.clone()).unwrap();
            story.command(Command::Cordon { host: "b-1".into() }).unwrap();
        }
        join_empty(&mut story);
        story.pass(7, &[]);
        story.apply("db", story.cluster().spec.clone()).unwrap();
        assert!(!story.cluster().requests.adopted);
        retire(&mut story, later);

        let disks = story.objects().clone();
        story.disk = backup;
        story.restart();
        rejoin(&mut story, &disks);
        assert_eq!(is_retiring(&story), later);
        join_empty(&mut story);
        story.pass(7, &[]);
        retire(&mut story, !later);
        rejoin(&mut story, &disks);
        assert_eq!(is_retiring(&story), !later, "a request of this store outranks the labels");
    }
}

#[test]
fn a_new_host_does_not_inherit_the_retirement_of_a_forgotten_namesake() {
    let mut story = Story::with_cluster();
    story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
    story.command(Command::Retire { hosts: vec!["a-2".into()], undo: false }).unwrap();
    let retired = story.objects().clone();
    story.pass(7, &["a-2"]);
    story.command(Command::Forget { hosts: vec!["a-2".into()] }).unwrap();
    let disks = story.objects().clone();
    for mut story in [story, Story::empty()] {
        story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
        rejoin_unevenly(&mut story, &retired, &disks);
        assert!(!story.objects().hosts["a-2"].retiring);
    }
}

#[test]
fn a_forgotten_host_stays_so_though_it_is_the_first_to_join_a_lost_store() {
    let mut before = Story::with_cluster();
    let with = |generation| Request::Join(Join { generation: Some(generation), ..Join::new("a-2", "a") });
    before.send(with(0)).unwrap();
    before.pass(7, &["a-2"]);
    before.command(Command::Forget { hosts: vec!["a-2".into()] }).unwrap();
    // The later generation is a machine that has been given a new token since.
    for (generation, stays) in [(0, false), (1, true)] {
        let mut story = Story::empty();
        story.send(with(generation)).unwrap();
        rejoin(&mut story, before.objects());
        assert_eq!(story.objects().hosts.get("a-2").map(|it| it.ready), stays.then_some(true));
        assert_eq!(story.send(with(generation)).is_ok(), stays);
    }
}

#[test]
fn a_retirement_from_before_every_cluster_outlives_a_lost_store() {
    let mut before = Story::with_hosts();
    before.send(Request::Join(Join::new("a-2", "a"))).unwrap();
    before.command(Command::Retire { hosts: vec!["a-2".into()], undo: false }).unwrap();
    before.apply("db", ClusterSpec::new(5)).unwrap();
    before.take_lease();
    (1..=5).for_each(|id| before.add_member(id));
    let mut story = Story::empty();
    rejoin(&mut story, before.objects());
    story.send(Request::Join(Join::new("a-2", "a"))).unwrap();
    assert!(story.objects().hosts["a-2"].retiring);
}

#[test]
fn a_destruction_that_was_never_saved_does_not_end_a_cluster_that_went_on() {
    let mut story = Story::with_cluster();
    let (disks, destroyed) = (story.objects().clone(), [story.cluster().id].into());
    story.restart();
    story.send(Request::Join(Join { destroyed, volumes: Vec::new(), ..join_with("a", &disks) })).unwrap();
    assert!(story.objects().volumes["db-1"].is_pending);
    ZONES[1..].iter().for_each(|zone| rejoin_zone(&mut story, zone, &disks));
    assert!(story.objects().volumes.len() == 10 && !story.objects().volumes["db-1"].is_pending);
}

#[test]
fn a_store_with_an_unsaved_destruction_deletes_no_folder_of_a_cluster_that_went_on() {
    let mut story = Story::with_cluster();
    let (before, stale) = (story.disk.clone(), story.objects().clone());
    story.command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) }).unwrap();
    let with_the_grave = std::mem::replace(&mut story.disk, before);
    story.restart();
    rejoin(&mut story, &stale);
    story.command(pause(true)).unwrap();
    let disks = story.objects().clone();

    story.disk = with_the_grave;
    story.restart();
    rejoin_zone(&mut story, "a", &stale);
    let question = Request::MayDelete {
        host: "a-1".into(),
        volume: disks.volumes["db-1"].metadata.uid,
        is_reversible: false,
    };
    assert!(matches!(story.send(question), Ok(Reply::MayDelete(false))));
    ["b", "c", "d", "e", "a"].iter().for_each(|zone| rejoin_zone(&mut story, zone, &disks));
    assert!(story.cluster().requests.paused);
    assert_eq!((story.objects().volumes.len(), story.objects().tombstones.len()), (10, 0));
}

#[test]
fn a_rollout_that_turns_up_gives_way_only_to_requests_that_were_made_without_it() {
    for is_known in [false, true] {
        let mut story = Story::with_cluster();
        let without = story.objects().clone();
        let action = Action::Scale(Resize { members: Some(5), ..Resize::default() });
        let command = Command::Each { clusters: Selection::All, action }.into();
        let pace = RolloutPace { at_once: 1, soak: Period(Duration::ZERO) };
        story.command(Command::Rollout { command, pace }).unwrap();
        let (with, mut story) = (story.objects().clone(), Story::empty());
        let disks = if is_known { &with } else { &without };
        ZONES[..3].iter().for_each(|zone| rejoin_zone(&mut story, zone, disks));
        story.pass(30, &["d-1", "e-1"]);
        story.command(Command::Pause { cluster: "db".into(), paused: false }).unwrap();
        ZONES[3..].iter().for_each(|zone| rejoin_zone(&mut story, zone, &with));
        story.pass(10, &[]);
        story.send(Request::AdvanceRollouts).unwrap();
        let expected = if is_known { StepStage::Waiting } else { StepStage::Skipped };
        assert_eq!(story.objects().rollouts["rollout-1"].steps[0].stage, expected);
    }
}
