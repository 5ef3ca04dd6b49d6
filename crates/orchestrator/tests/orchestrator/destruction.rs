//! No folder goes on a request that is unsaved, or that was judged by old records.

use super::{
    ledger::{LEAVER, proof},
    *,
};

fn destroy(story: &mut Story) -> Result<Outcome> {
    story.command(Command::DeleteCluster { cluster: "db".into(), destroy_data: Some("db".into()) })
}

fn may_delete_any(story: &mut Story) -> bool {
    story.objects().tombstones.clone().into_iter().any(|(volume, Volume { host, .. })| {
        matches!(
            story.send(Request::MayDelete { host, volume, is_reversible: false }),
            Ok(Reply::MayDelete(true))
        )
    })
}

fn silence(story: &mut Story, zones: &[&str]) {
    story.silent = zones.iter().map(|zone| format!("{zone}-1")).collect();
    story.save_records();
}

/// Restarts with this store, and gives the other zones up for silent.
fn restart_with(story: &mut Story, store: &BTreeMap<String, Entry>, zones: &[(&str, &Objects)]) {
    (story.disk, story.saved, story.silent) = (store.clone(), BTreeMap::new(), Vec::new());
    story.restart();
    for (zone, disks) in zones {
        story.send(Request::Join(join_with(zone, disks))).unwrap();
    }
    // The store may ask hosts to show their labels again.
    for (zone, disks) in zones {
        if !story.core.has_joined(&format!("{zone}-1")) {
            story.send(Request::Join(join_with(zone, disks))).unwrap();
        }
    }
    let hosts = ["a-1", "b-1", "c-1", "d-1", "e-1"].into_iter();
    story.pass(7, &Vec::from_iter(hosts.filter(|host| !story.saved.contains_key(*host))));
}

#[test]
fn a_destroyed_clusters_folders_stay_until_the_request_is_saved() {
    let mut story = Story::with_cluster();
    silence(&mut story, &ZONES[..3]);
    destroy(&mut story).unwrap();
    assert!(!may_delete_any(&mut story));
    silence(&mut story, &[]);
    assert!(may_delete_any(&mut story));
}

#[test]
fn a_leavers_folder_stays_until_the_request_is_saved() {
    let mut story = Story::with_verified_leaver();
    silence(&mut story, &ZONES[..3]);
    story.apply("db", ClusterSpec::new(9)).unwrap();
    let ticket = story.ticket(LEAVER);
    story.destroy(ticket, proof(2)).unwrap();
    assert!(!may_delete_any(&mut story));
    silence(&mut story, &[]);
    assert!(may_delete_any(&mut story));
}

#[test]
fn an_unsaved_destruction_is_void_once_the_cluster_has_gone_on() {
    [false, true].into_iter().for_each(outlives_an_unsaved_destruction);
}

fn outlives_an_unsaved_destruction(is_applied_again: bool) {
    let mut story = Story::with_cluster();
    let (first_store, before) = (story.disk.clone(), story.objects().clone());
    silence(&mut story, &ZONES[..3]);
    destroy(&mut story).unwrap();
    if is_applied_again {
        story.apply("db", ClusterSpec::new(10)).unwrap();
    }
    let (second_store, heard) = (story.disk.clone(), story.objects().clone());
    restart_with(&mut story, &first_store, &["a", "b", "c"].map(|zone| (zone, &before)));
    let (third_store, later) = (story.disk.clone(), story.objects().clone());

    for store in [second_store, third_store, BTreeMap::new()] {
        let mut zones = [("d", &heard), ("e", &heard), ("a", &later), ("b", &later), ("c", &later)];
        for _ in 0..2 {
            restart_with(&mut story, &store, &zones);
            assert!(story.cluster().id == before.clusters["db"].id && story.objects().tombstones.is_empty());
            zones.reverse();
        }
    }
}

#[test]
fn a_destruction_waits_for_every_keeper_since_one_may_have_an_old_disk() {
    let mut story = Story::with_cluster();
    let (old_store, old) = (story.disk.clone(), story.objects().clone());
    story.apply("db", ClusterSpec { deletion_protection: true, ..ClusterSpec::new(10) }).unwrap();
    let protected = story.objects().clone();
    restart_with(&mut story, &old_store, &["c", "d", "e"].map(|zone| (zone, &old)));
    assert_fails(destroy(&mut story), ErrorKind::Conflict, "bring back a-1, b-1");
    for zone in ["a", "b"] {
        story.send(Request::Join(join_with(zone, &protected))).unwrap();
    }
    story.pass(4, &[]);
    assert_fails(destroy(&mut story), ErrorKind::Refused, "deletionProtection");
}

/// A new `db` is asked for after a restart, when the keepers have been read but have yet to save the new term. Also
/// returns what the hosts had before the restart.
fn create_again_as_a_term_begins() -> (Story, Objects) {
    let mut story = Story::with_cluster();
    // The destruction's term must have begun with the cluster.
    let (store, running) = (story.disk.clone(), story.objects().clone());
    restart_with(&mut story, &store, &ZONES.map(|zone| (zone, &running)));
    destroy(&mut story).unwrap();
    let before = story.objects().clone();
    story.saved.clear();
    story.restart();
    silence(&mut story, &ZONES);
    for zone in ZONES {
        story.send(Request::Join(join_with(zone, &before))).unwrap();
    }
    story.apply("db", ClusterSpec::new(10)).unwrap();
    (story, before)
}

#[test]
fn a_cluster_that_is_created_again_as_a_term_begins_outlives_a_hosts_return() {
    let (mut story, before) = create_again_as_a_term_begins();
    let id = story.cluster().id;
    story.send(Request::Join(join_with("e", &before))).unwrap();
    silence(&mut story, &[]);
    assert_eq!(story.objects().clusters.get("db").map(|it| it.id), Some(id));
}

#[test]
fn a_cluster_that_is_created_again_as_a_term_begins_outlives_a_store_from_that_moment() {
    let (mut story, before) = create_again_as_a_term_begins();
    let (id, old_store) = (story.cluster().id, story.disk.clone());
    silence(&mut story, &[]);
    story.take_lease();
    let first = story.cluster().state.next_member.0;
    (first..first + 3).for_each(|member| story.add_member(member));
    let later = story.objects().clone();

    let zones = [("e", &before), ("a", &later), ("b", &later), ("c", &later), ("d", &later)];
    restart_with(&mut story, &old_store, &zones);
    assert_eq!(story.objects().clusters.get("db").map(|it| it.id), Some(id));
    assert_eq!(story.objects().volumes_of("db").count(), 3);
}
